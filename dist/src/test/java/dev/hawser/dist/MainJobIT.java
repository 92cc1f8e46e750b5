package dev.hawser.dist;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.cli.cluster.LocalCluster;
import dev.hawser.cli.support.Folders;
import dev.hawser.cli.support.Json;
import dev.hawser.client.Events;
import dev.hawser.client.HawserClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The main job, from the tarball, on real processes. */
class MainJobIT {
    private static final String STREAM = "@счёт/42 請求";

    @TempDir
    Path dir;

    @Test
    void theDemoRefusesItsForgeryAndVerifiesItsChains() throws Exception {
        JsonNode demo = Installed.in(dir).run("demo", "--json").json();
        assertEquals(1, demo.get("forged_frames_refused").asInt());
        assertNotEquals(demo.get("killed"), demo.get("new_leader"));
        assertTrue(demo.get("entries_verified").asInt() > 0);
        try (Stream<Path> caches = Files.list(Installed.HOME.resolve("cache"))) {
            assertTrue(caches.anyMatch(file -> file.toString().endsWith(".aot") && file.toFile().length() > 0),
                    "the rehearsal made no start-up cache");
        }
    }

    @Test
    void anAcknowledgedEventIsReadFromEveryReplicaAndSurvivesCrashes() throws Exception {
        Installed hawser = Installed.in(dir);
        try (LocalCluster cluster = hawser.clusterUp(5, 8)) {
            int shard = hawser.run("tenant", "create", "acme", "--json").json().get("shards").get(0).asInt();
            String[] append = {"append", "acme", STREAM, "--id", "inv-1", "--expect", "0", "--json"};
            JsonNode first = hawser.pipe("\uFEFF{\r\n\"amount\": 1.10\r\n}\r\n", append).json();
            for (int node : cluster.ids()) {
                JsonNode page = hawser.run("read", "acme", STREAM, "--token", first.get("token").asText(), "--node",
                        "" + node, "--json").json();
                assertEquals(node, page.get("served_by").asInt());
                assertEquals(1.10, page.at("/events/0/data/amount").asDouble());
            }

            int leader = hawser.run("status", "--json").json().get("shards").get(shard).get("leader").asInt();
            JsonNode listed = Json.MAPPER.readTree(dir.resolve("cluster/cluster.json").toFile()).get("nodes")
                    .get(leader - 1);
            hawser.shell("kill -9 $(cat '" + listed.get("pid_file").asText() + "')", new byte[0]).ok();
            byte[] binary = new byte[100_000];
            new SplittableRandom(1).nextBytes(binary);
            assertEquals(2, hawser.pipe(binary, "append", "acme", STREAM, "--json").json().get("version").asInt());

            Folders.delete(Path.of(listed.get("data").asText()));
            hawser.run("cluster", "start", "--dir", "cluster", "" + leader).ok();
            cluster.awaitWritable(Duration.ofMinutes(1), _ -> {});
            for (int node : cluster.ids()) {
                cluster.kill(node);
            }
            hawser.run("cluster", "up", "--dir", "cluster").ok();

            JsonNode again = hawser.pipe("{\r\n\"amount\": 1.10\r\n}\r\n", append).json();
            assertTrue(again.get("duplicate").asBoolean());
            assertEquals(first.get("token"), again.get("token"));
            assertArrayEquals(binary,
                    hawser.run("read", "acme", STREAM, "--from", "2", "--raw", "--node", "" + leader).ok().bytes());

            assertEquals(5, hawser.run("cluster", "down", "--dir", "cluster", "--json").json().get("stopped").size());
            assertEquals(List.of(), cluster.running());
        }
    }

    @Test
    void aRestartByZoneWaitsUntilItIsSafe() throws Exception {
        Installed hawser = Installed.in(dir);
        try (LocalCluster cluster = hawser.clusterUp(3, 4)) {
            long before = cluster.process(2).orElseThrow().pid();
            assertEquals(3,
                    hawser.run("cluster", "restart", "--dir", "cluster", "--json").json().get("restarted").size());
            long after = cluster.process(2).orElseThrow().pid();
            assertNotEquals(before, after);

            cluster.kill(1);
            hawser.run("cluster", "restart", "--dir", "cluster", "--timeout", "1").fails(1, "no majority");
            assertEquals(after, cluster.process(2).orElseThrow().pid());
        }
    }

    @Test
    void nodesShareProcessesAndLongStreamsArePaged() throws Exception {
        Installed hawser = Installed.in(dir);
        try (LocalCluster cluster = hawser.clusterUp(10, 16, "--nodes-per-process", "5");
                HawserClient client = cluster.connect()) {
            assertEquals(cluster.process(1), cluster.process(5));
            assertNotEquals(cluster.process(5), cluster.process(6));
            hawser.run("tenant", "create", "acme").ok();
            for (int batch = 0; batch < 3; batch++) {
                client.append("acme", "s", IntStream.range(0, 900).mapToObj(_ -> Events.json("T", "0")).toList());
            }
            assertEquals(IntStream.rangeClosed(1, 2700).mapToObj(Integer::toString).toList(),
                    hawser.run("read", "acme", "s", "--json").json().findValuesAsText("version"));
            JsonNode newest = hawser.run("read", "acme", "s", "--backward", "--limit", "1500", "--json").json();
            assertEquals(1201, newest.at("/events/1499/version").asInt());
            assertEquals(1200, newest.get("next").asInt());
            assertFalse(
                    hawser.shell("hawser read acme s | head -1 || true", new byte[0]).ok().err().contains("hawser"));
        }
    }
}
