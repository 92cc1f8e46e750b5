package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.api.Event;
import dev.hawser.cli.support.JdkHttps;
import dev.hawser.cli.support.Json;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Profile;
import dev.hawser.client.ReadOptions;
import dev.hawser.directory.topology.Topology;
import dev.hawser.node.config.NodeConfig;
import dev.hawser.transport.Addresses;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nodes move between loopback addresses, and keep the ports that were reserved for them. */
@Timeout(240)
class NodeAddressTest {
    @Test
    void nodesMoveOneByOneUnderLoad(@TempDir Path dir) throws Exception {
        try (OperatedCluster cluster = new OperatedCluster(dir, 3, 2, Map.of())) {
            Profile old = Profile.load(cluster.profile);
            try (var _ = new Traffic(cluster)) {
                cluster.stop(1);
                listenAt(cluster, 1, "127.0.0.11");
                cluster.start(1);
                assertCertified(cluster.ok("node address 1 --host 127.0.0.11 --json").json());
                cluster.awaitAtRest();

                // The order may also come first, but not while the shards depend on the node.
                assertCertified(cluster.ok("node address 2 --host 127.0.0.12 --json").json());
                cluster.refused("node address 3 --host 127.0.0.13", "start it there first");
                cluster.refused("node address 3 --host 127.0.0.11 --port " + firstPort(cluster, 1),
                        "node 1 already has that address");
                cluster.stop(2);
                listenAt(cluster, 2, "127.0.0.12");
                cluster.start(2);
                cluster.awaitAtRest();
                cluster.refused("node address 3 --host 127.0.0.11 --port " + firstPort(cluster, 1),
                        "node 1 already has that address");
                assertFalse(Files.exists(PendingMove.file(cluster.profile)));

                // Only moved nodes are left, so the load shows that its client has followed them.
                cluster.stop(3);
                JsonNode down = cluster.ok("node address 3 --host 127.0.0.13 --json").json();
                assertEquals("[3]", down.get("uncertified").toString());
                listenAt(cluster, 3, "127.0.0.13");
                cluster.start(3);
                cluster.awaitAtRest();
                assertCertified(cluster.ok("node address 3 --host 127.0.0.13 --json").json());
            }
            assertServedAt(cluster, 3, "127.0.0.1");
            // An old profile needs one seed that is right.
            try (HawserClient client = HawserClient.connect(old.withSeeds(
                    List.of(old.seeds().getFirst(), "127.0.0.13:" + (firstPort(cluster, 3) + 1))))) {
                assertFalse(client.read("traffic", "s0", ReadOptions.forward()).events().isEmpty());
            }
        }
    }

    @Test
    void allMoveAtOnceAndOneComesLate(@TempDir Path dir) throws Exception {
        try (OperatedCluster cluster = new OperatedCluster(dir, 3, 2, Map.of())) {
            cluster.ok("tenant create acme");
            Event event = Event.json("before", "Counted", "1");
            try (HawserClient client = HawserClient.connect(Profile.load(cluster.profile))) {
                client.append("acme", "s", List.of(event));
            }
            moveAll(cluster, "127.0.0.2");
            cluster.start(1, 2, 3);
            for (int node = 1; node <= 3; node++) {
                OperatedCluster.Ran moved = cluster
                        .run("node address " + node + " --host 127.0.0.2" + node + " --json");
                assertEquals(node == 3, moved.json().get("recorded").asBoolean(), moved.toString());
                assertEquals(node == 3 ? 0 : 1, moved.exit());
            }
            cluster.awaitAtRest();
            assertServedAt(cluster, 3, "127.0.0.2");

            moveAll(cluster, "127.0.0.3");
            cluster.start(1, 2);
            cluster.refused("node address 1 --host 127.0.0.31", "not recorded yet");
            cluster.refused("node address 2 --host 127.0.0.32", "waits for node 3");
            cluster.ok("node vouch 1");
            assertTrue(cluster.ok("node vouch 2").err()
                    .contains("delete its line in " + PendingMove.file(cluster.profile)));
            assertCertified(cluster.ok("node address 2 --host 127.0.0.32 --json").json());
            cluster.start(3);
            assertCertified(cluster.ok("node address 3 --host 127.0.0.33 --json").json());
            cluster.awaitAtRest();
            assertServedAt(cluster, 3, "127.0.0.3");
            assertFalse(Files.exists(PendingMove.file(cluster.profile)));
            try (HawserClient client = HawserClient.connect(Profile.load(cluster.profile))) {
                assertEquals(event, client.read("acme", "s", ReadOptions.forward()).events().getFirst().event());
            }
        }
    }

    @Test
    void aMoveThatWasGivenUpIsNeitherFollowedNorRecorded(@TempDir Path dir) throws Exception {
        try (OperatedCluster cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            Topology before = cluster.running(1).engine().directory().topology();
            PendingMove.save(cluster.profile, Stream.of(1, 2).map(node -> new PendingMove(node,
                    before.node(node).spec().client(), "127.0.0.4" + node,
                    Addresses.parse(before.node(node).spec().peer()).getPort())).toList());
            cluster.awaitSaying("3 of 3 nodes answer");
            cluster.ok("node address 3 --host 127.0.0.1");
            assertEquals(before.node(1).spec(), cluster.running(1).engine().directory().topology().node(1).spec());

            PendingMove.save(cluster.profile, Stream.of(1, 2).map(node -> new PendingMove(node,
                    before.node(node).spec().client(), "127.0.0.1",
                    Addresses.parse(before.node(3 - node).spec().peer()).getPort())).toList());
            assertEquals(List.of(), PendingMove.load(cluster.profile), "a swap");
        }
    }

    @Test
    void aReportThatCameByRollCallIsNoArrival(@TempDir Path dir) throws Exception {
        try (OperatedCluster cluster = new OperatedCluster(dir, 33, 1, Map.of("failure-timeout", "5s"))) {
            assertTrue(cluster.ok("node address 33 --host 127.0.0.99").out().contains("does not answer there yet"));
        }
    }

    private static void assertCertified(JsonNode moved) {
        assertTrue(moved.get("recorded").asBoolean() && moved.get("uncertified").isEmpty(), moved.toString());
    }

    /** Each node's host is the prefix and its id. The JDK checks that against the certificate. */
    private static void assertServedAt(OperatedCluster cluster, int nodes, String prefix) throws Exception {
        List<String> urls = IntStream.rangeClosed(1, nodes)
                .mapToObj(node -> "https://" + cluster.running(node).config().listenHttp()).toList();
        assertTrue(urls.getLast().startsWith("https://" + prefix + nodes + ":"));
        try (HttpClient http = JdkHttps.client(cluster.dir)) {
            for (String url : urls) {
                HttpRequest list = HttpRequest.newBuilder(URI.create(url + "/v1/nodes"))
                        .header("Authorization", "Bearer " + Profile.load(cluster.profile).key()).build();
                String body = http.send(list, HttpResponse.BodyHandlers.ofString()).body();
                assertEquals(urls, Json.MAPPER.readTree(body).findValuesAsText("http"), body);
            }
        }
    }

    private static void moveAll(OperatedCluster cluster, String prefix) throws IOException {
        cluster.stop(1, 2, 3);
        for (int node = 1; node <= 3; node++) {
            listenAt(cluster, node, prefix + node);
        }
    }

    private static void listenAt(OperatedCluster cluster, int node, String host) throws IOException {
        Path config = cluster.bundle(node).resolve(NodeConfig.FILE_NAME);
        Files.writeString(config, Files.readString(config).replaceAll("(listen-\\w+ = )[^:]+", "$1" + host));
    }

    private static int firstPort(OperatedCluster cluster, int node) {
        return Addresses.parse(cluster.running(node).config().listenPeer()).getPort();
    }
}
