package dev.hawser.lab.torture;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.cli.Main;
import dev.hawser.cli.cluster.ClusterSpec;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.cli.cluster.ScratchCluster;
import dev.hawser.cli.support.Json;
import dev.hawser.lab.torture.check.Rule;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real processes. A failure keeps its folder, with the history and the nodes' logs. */
class TortureTest {
    private record Ended(int exitCode, String out, String err) {}

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    @Test
    void aShortRunKeepsEveryPromiseAndItsHistoryIsCheckedAgain() throws IOException {
        Path run = dir.resolve("run");
        JsonNode verdict = passed(
                hawser("torture", "--scenario", "quick", "--seed", "1", "--dir", run.toString(), "--json"));
        for (String fault : List.of("partition", "kill-two", "rotate", "move", "old-disk", "revoke-keys")) {
            assertEquals(1, verdict.at("/faults/" + fault + "/count").asInt(), fault);
        }
        for (String evidence : List.of("appends_acknowledged", "appends_duplicate", "reads_fresh", "reads_with_token",
                "feed_events", "stream_feed_events", "all_tenant_feed_events", "positions_saved", "positions_loaded",
                "exports", "receipts", "transfers_read", "lies_told", "stale_position_saves", "trespasses",
                "replica_stream_copies",
                "replica_chains", "calls_beside_planned_work_answered")) {
            assertTrue(verdict.at("/checked/" + evidence).asLong() > 0, evidence);
        }

        Path history = run.resolve("history.jsonl");
        assertEquals(verdict, passed(hawser("torture", "check", history.toString(), "--json")));

        // Acknowledgements are reworded as refusals, as a node that lied about failures would have left them.
        Files.writeString(history, Files.readString(history).replaceAll("\"code\":\"ok\"(.*\"duplicate\":false)",
                "\"code\":\"unavailable\"$1"));
        Ended doctored = hawser("torture", "check", history.toString());
        assertEquals(1, doctored.exitCode());
        assertTrue(doctored.out().contains(Rule.FAILED_BUT_SAVED.meaning()), doctored.out());
    }

    @Test
    void removalsStayGoneThroughAPurgeAndARestore() throws IOException {
        JsonNode verdict = passed(hawser("torture", "--faults", "purge,kill,old-disk", "--seconds", "20", "--nodes",
                "5", "--shards", "2", "--rate", "50", "--seed", "1", "--dir", dir.resolve("run").toString(), "--json"));
        for (String evidence : List.of("order_ok", "hold_ok", "read_ok", "read_erased", "found_ok")) {
            assertTrue(verdict.at("/checked/removal_" + evidence).asLong() > 0, evidence);
        }
    }

    @Test
    void twoLoadProcessesShareStreamsAndAreCheckedAsOne() throws IOException, InterruptedException {
        try (ScratchCluster scratch = new ScratchCluster("load", ClusterSpec.of(5, 4, Ports.freeBase(5)))) {
            scratch.cluster().up(_ -> {});
            List<String> files = List.of(dir.resolve("a").toString(), dir.resolve("b").toString());
            files.stream().map(file -> CompletableFuture.supplyAsync(() -> hawser("torture", "load", "--profile",
                    scratch.cluster().adminProfile().toString(), "--shared", "both", "--seconds", "2", "--rate", "100",
                    "--out", file), Thread::startVirtualThread)).toList()
                    .forEach(load -> assertEquals(0, load.join().exitCode(), load.join().err()));

            passed(hawser("torture", "check", files.get(0), files.get(1), "--json"));
            assertTrue(files.stream()
                    .anyMatch(file -> hawser("torture", "check", file).out().contains(Rule.INVENTED.meaning())),
                    "alone, a history must hold the other's events");
        }
    }

    @Test
    void badUsageIsNamedBeforeAnythingStarts() {
        Map.of(List.of("--nodes", "3"), "--nodes is from 5", List.of("--faults", "flood"), "one-way-partition",
                List.of("--dir", dir.toString()), "name a new folder").forEach((flags, expected) -> {
                    Ended ended = hawser("torture", flags.get(0), flags.get(1));
                    assertEquals(2, ended.exitCode());
                    assertTrue(ended.err().contains(expected), ended.err());
                });
    }

    private static JsonNode passed(Ended ended) throws IOException {
        assertEquals(0, ended.exitCode(), ended.err() + ended.out());
        return Json.MAPPER.readTree(ended.out());
    }

    private static Ended hawser(String... args) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        ByteArrayOutputStream err = new ByteArrayOutputStream();
        int exitCode = Main.run(InputStream.nullInputStream(), out, err, args);
        return new Ended(exitCode, out.toString(StandardCharsets.UTF_8), err.toString(StandardCharsets.UTF_8));
    }
}
