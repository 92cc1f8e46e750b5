package dev.hawser.cli.events;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.cli.cluster.ClusterSpec;
import dev.hawser.cli.cluster.Ports;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code batch}, {@code atomic} and {@code event}, and events' own times, against a node process. */
@Timeout(180)
class EventCommandsTest {
    private static CommandedCluster cluster;

    @BeforeAll
    static void start() throws Exception {
        cluster = new CommandedCluster(ClusterSpec.of(1, 2, Ports.freeBase(1)));
        cluster.hawser(0, "tenant", "create", "t");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    /** Returns all that the command prints. */
    private static String run(int exit, String input, String line) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        int code = cluster.run(new ByteArrayInputStream(input.replace('\'', '"').getBytes(StandardCharsets.UTF_8)), out,
                out, line);
        assertEquals(exit, code, out.toString(StandardCharsets.UTF_8));
        return out.toString(StandardCharsets.UTF_8).replace('"', '\'');
    }

    private static void assertHas(String printed, String... parts) {
        assertTrue(Stream.of(parts).allMatch(printed::contains), printed);
    }

    @Test
    void aBatchPrintsEveryResultAndFailsIfOneDoes() {
        String body = "\uFEFF{'appends': [{'stream': 'a', 'events': [{'id': '1', 'data': 1}]},\r\n"
                + "{'stream': 'b', 'expected_version': %d, 'events': [{'id': '1', 'data': 1}]}]}";
        assertHas(run(1, body.formatted(3), "batch t"), "a: version 1", "b: version_conflict", "1 of 2");
        assertHas(run(0, body.formatted(0), "batch t --json"), "[{'status':200,'version':1",
                "{'status':201,'version':1");
        assertHas(run(1, "{'appends': [}", "batch t"), "line 1, column");
    }

    @Test
    void anAtomicAppendNamesEveryConflict() {
        String body = "{'appends': [{'stream': 'x', 'expected_version': %1$d, 'events': [{'id': '1', 'data': 1}]}, {'stream': 'y', 'expected_version': %1$d}]}";
        assertHas(run(1, body.formatted(3), "atomic t --json"),
                "'conflicts':[{'stream':'x','current_version':0},{'stream':'y','current_version':0}]");
        assertHas(run(0, body.formatted(0), "atomic t"), "versions 1 0, token");
        assertHas(run(0, body.formatted(0), "atomic t --json"), "'versions':[1,0]", "'duplicate':true");
    }

    @Test
    void aCommandThatCannotPrintNamesTheIdsThatItMade() throws IOException {
        for (String command : List.of("atomic", "batch")) {
            String body = "{\"appends\": [{\"stream\": \"" + command + "\", \"events\": [{\"data\": 1}]}]}";
            ByteArrayOutputStream said = new ByteArrayOutputStream();
            try (OutputStream full = new FileOutputStream("/dev/full")) {
                assertEquals(3, cluster.run(new ByteArrayInputStream(body.getBytes(StandardCharsets.UTF_8)), full, said,
                        command + " t"));
            }
            String id = run(0, "", "read t " + command + " --json").replaceFirst("(?s).*'id':'([^']+)'.*", "$1");
            assertHas(said.toString(StandardCharsets.UTF_8), id);
        }
    }

    @Test
    void anExportAndItsImportKeepWhenEachEventOccurred(@TempDir Path folder) {
        cluster.hawser(0, "tenant", "create", "old");
        run(0, "1", "append old s --id given --occurred-at 2020-02-29T01:00:00.000001+01:00");
        run(0, "1", "append old s --id plain");
        assertHas(run(1, "1", "append old s --occurred-at yesterday"), "RFC 3339");
        run(0, "", "export old --out " + folder.resolve("export"));
        String lines = cluster.hawser(0, "verify", folder.resolve("export").toString(), "--events");
        assertHas(run(1, "", "event t s given --json"), "not_found");
        run(0, lines.replace("\"old\"", "\"t\""), "import - --ignore version,time");
        assertHas(run(0, "", "event t s given --json"), "'occurred_at':'2020-02-29T00:00:00.000001Z'");
        assertEquals(cluster.client.event("old", "s", "plain").orElseThrow().occurredAt(),
                cluster.client.event("t", "s", "plain").orElseThrow().occurredAt());
    }
}
