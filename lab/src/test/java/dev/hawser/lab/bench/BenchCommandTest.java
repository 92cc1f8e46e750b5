package dev.hawser.lab.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.cli.Main;
import dev.hawser.cli.cluster.ClusterSpec;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.cli.cluster.ScratchCluster;
import dev.hawser.cli.support.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The command against node processes. */
@Timeout(180)
class BenchCommandTest {
    private static final String SMALL = " --rate 100 --seconds 1 --warmup 0.5 --timeout 60 --tenants 20 --streams 2";
    private static ScratchCluster scratch;

    private record Output(int exitCode, String out, String err) {}

    @BeforeAll
    static void start() throws Exception {
        scratch = new ScratchCluster("bench", ClusterSpec.of(5, 8, Ports.freeBase(5)));
        scratch.cluster().up(_ -> {});
    }

    @AfterAll
    static void stop() {
        scratch.close();
    }

    private static Output hawser(String words, Path... files) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        ByteArrayOutputStream err = new ByteArrayOutputStream();
        String[] args = Stream.of(Stream.of(words.split(" ", -1)), Stream.of(files).map(Path::toString),
                Stream.of("--profile", scratch.cluster().adminProfile().toString())).flatMap(part -> part)
                .toArray(String[]::new);
        int exitCode = Main.run(InputStream.nullInputStream(), out, err, args);
        return new Output(exitCode, out.toString(StandardCharsets.UTF_8), err.toString(StandardCharsets.UTF_8));
    }

    private static JsonNode json(String words, Path... files) throws IOException {
        Output output = hawser(words, files);
        assertEquals(0, output.exitCode(), output.toString());
        return Json.MAPPER.readTree(output.out());
    }

    @ParameterizedTest
    @ValueSource(strings = {"client", "http"})
    void aMixedLoadIsAnsweredRightly(String via) throws IOException {
        JsonNode report = json("bench --json --audit --conditional 0.2 --retries 0.1 --fresh 0.5 --via " + via + SMALL);
        for (String field : List.of("/offered", "/acknowledged", "/appends_per_s", "/append_ms/p50", "/append_ms/p999",
                "/read_ms/max", "/read_ms/worst_window_p99", "/longest_shard_stall_ms", "/server_cpu_us_per_append",
                "/audit/events")) {
            assertTrue(report.requiredAt(field).asDouble() > 0, field + " in " + report);
        }
        assertTrue(report.required("elections").isIntegralNumber());
        assertEquals(0, report.required("wrong").asInt());
    }

    @Test
    void theFeedsAuditCountsEveryEvent() throws IOException {
        JsonNode report = json(
                "bench --json --audit-by-feed --random-ids --rate 200 --seconds 1 --warmup 0 --tenants 8 --timeout 60");
        assertTrue(report.required("acknowledged").asLong() > 0);
        assertEquals(report.required("acknowledged").asLong(), report.requiredAt("/audit/events").asLong());
        assertEquals(0, report.required("wrong").asInt());
    }

    @Test
    void aPreparedTraceIsReplayedAndItsFileMerged(@TempDir Path folder) throws IOException {
        Path trace = Files.writeString(folder.resolve("trace.csv"), """
                at_us,op,tenant,stream,bytes
                0,append,0,a,300
                1,retry,0,a,0
                200000,read,0,a,0
                300000,append_if,1,b,0
                400000,read_fresh,1,b,0
                500000,scan,0,a,0
                """);
        Path result = folder.resolve("result.json");
        assertEquals(2, json("bench prepare set --json --trace", trace).required("tenants").asInt());
        JsonNode report = json("bench --json --tenant-set set --warmup 0 --timeout 60", Path.of("--trace"), trace,
                Path.of("--out"), result);
        assertEquals(3, report.required("acknowledged").asInt());
        assertEquals(report, json("bench merge --json", result));
        assertTrue(hawser("bench merge", result, result).err().contains("repeats part 1"));
        assertTrue(hawser("bench merge", trace).err().contains("is not a file that 'bench --out' wrote"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', value = {"bench | 2 | give --rate R and --seconds S",
            "bench --rate NaN --seconds 1 | 2 | --rate must be",
            "bench --bytes 2000000" + SMALL + " | 2 | --bytes must be",
            "bench --part 3/2" + SMALL + " | 2 | --part takes I/N", "bench --part 1/2" + SMALL + " | 2 | --start-at",
            "bench --trace absent.csv | 2 | cannot read the trace",
            "bench --tenant-set absent" + SMALL + " | 1 | hawser bench prepare absent"})
    void mistakesAreNamed(String words, int exitCode, String cause) {
        Output output = hawser(words);
        assertEquals(exitCode, output.exitCode(), output.toString());
        assertTrue(output.err().contains(cause), output.err());
    }
}
