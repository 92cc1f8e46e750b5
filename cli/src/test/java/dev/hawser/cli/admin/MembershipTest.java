package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.AdminClient;
import dev.hawser.client.Profile;
import dev.hawser.directory.DirectoryBase;
import dev.hawser.node.config.Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(ShortWaits.class)
class MembershipTest {
    @TempDir
    Path dir;

    private static int replicasOn(OperatedCluster cluster, int node) throws IOException {
        return cluster.node(node).get("replicas").asInt();
    }

    @Test
    void nodesAndShardsChangeUnderLoad() throws Exception {
        try (var cluster = new OperatedCluster(dir, 7, 16, Map.of()); var _ = new Traffic(cluster)) {
            assertEquals(10, cluster.ok("shards move --count 10 --json").json().get("moved").asInt());

            String add = "node add --host 127.0.0.1 --zone zone-3 --out " + cluster.bundle(8) + " --port ";
            cluster.refused(add + (cluster.sparePort - 3), "node 7 already has that address");
            assertEquals(2, cluster.run(add.replace("127.0.0.1", "127.0.0.1:80") + cluster.sparePort).exit());
            assertFalse(Files.exists(cluster.bundle(8).resolve("keys")));
            cluster.ok(add + cluster.sparePort);
            assertTrue(Files.readString(cluster.bundle(8).resolve("keys/trust")).contains("directory-position = "));
            cluster.start(8);
            cluster.awaitSaying("No shards yet on node 8");
            cluster.ok("shards rebalance --measure 1");
            assertTrue(replicasOn(cluster, 8) >= 8);

            cluster.ok("node drain 2");
            assertEquals("drained", cluster.node(2).get("state").asText());

            // It keeps running, and talking.
            int leader = cluster.status().get("directory").get("leader").asInt();
            cluster.ok("node remove " + leader);
            assertEquals(0, replicasOn(cluster, leader));
            assertEquals(7, Profile.load(cluster.profile).seeds().size());
            cluster.ok("node restore 2");
            assertTrue(replicasOn(cluster, 2) >= 8);
            cluster.status().get("shards").forEach(shard -> assertEquals(5, shard.get("members").size()));
        }
    }

    @Test
    void anAddedNodeStartsFromTheBaseThatMostMembersHave() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 2, Map.of())) {
            for (int tenant = 0; tenant < 20; tenant++) {
                cluster.ok("tenant create t" + tenant);
            }
            cluster.await("bases", () -> Stream.of(1, 2, 3).allMatch(node -> Files.exists(base(cluster, node))));
            byte[] base = Files.readAllBytes(base(cluster, 2));
            // It gives the true digest, and other bytes.
            cluster.misreport(1, AdminClient.DIRECTORY_BASE,
                    piece -> piece.length > DirectoryBase.DIGEST_BYTES ? new byte[piece.length] : piece);
            cluster.ok(
                    "node add --host 127.0.0.1 --zone z --out " + cluster.bundle(4) + " --port " + cluster.sparePort);
            assertArrayEquals(base, Files.readAllBytes(base(cluster, 4)));

            cluster.start(4);
            cluster.ok("shards rebalance --measure 1");
            cluster.awaitAtRest();
            cluster.stop(4);
            cluster.ok("verify --data " + cluster.bundle(4).resolve("data"));
        }
    }

    private static Path base(OperatedCluster cluster, int node) {
        return new Bundle(cluster.bundle(node)).directoryBase();
    }

    @Test
    void removalThatWouldCostAMajorityIsRefused() throws Exception {
        try (var cluster = new OperatedCluster(dir, 5, 4, Map.of()); var _ = new Traffic(cluster)) {
            cluster.ok("node safe-to-stop 4 5");
            cluster.stop(4, 5);
            String why = "the directory and shards 0-3 would have no recovered majority (down or catching up: nodes 4-5)";
            cluster.refused("node remove 3", why);
            cluster.refused("node safe-to-stop --zone zone-3", why);
            cluster.refused("keys revoke --node 3", why);
            cluster.refused("node remove 9", "there is no node 9");

            cluster.ok("node remove 5");
            assertEquals("[1,2,3,4]", cluster.status().get("shards").get(0).get("members").toString());
        }
    }

    @Test
    void aNodeThatStaysAwayIsRepairedAndCanReturn() throws Exception {
        try (var cluster = new OperatedCluster(dir, 7, 8, Map.of("repair-grace", "5s")); var _ = new Traffic(cluster)) {
            cluster.stop(3);
            cluster.ok("shards move --count 4");
            cluster.await("repair", () -> replicasOn(cluster, 3) == 0);
            assertEquals("absent", cluster.node(3).get("state").asText());
            cluster.refused("node restore 3", "start node 3 first");
            cluster.start(3);
            cluster.awaitSaying("hawser node restore 3");
            cluster.ok("node restore 3");
            assertTrue(replicasOn(cluster, 3) >= 4);
        }
    }

    @Test
    void statusGivesTheCommandThatBringsAShardBack() throws Exception {
        try (var cluster = new OperatedCluster(dir, 5, 2, Map.of()); var _ = new Traffic(cluster)) {
            cluster.stop(1, 2, 3, 4, 5);
            cluster.start(3);
            assertTrue(cluster.ok("status").out().contains("1 of 5 nodes answer"));
            cluster.start(1, 2, 4);
            cluster.awaitSaying("no answer from node 5");
            cluster.refused("status --check", "`hawser node vouch 1 2 3 4`");
            assertTrue(cluster.ok("node vouch 1").err().contains("the node's own log"));
            cluster.ok("node vouch 1 2 3 4");
            cluster.awaitAtRest();
            cluster.ok("node vouch 2");
            assertTrue(cluster.ok("audit").out().contains(cluster.actor() + ": vouch for node 2"));
        }
    }

    @Test
    void lostDisksNeedTheOperatorsConsent() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 2, Map.of())) {
            cluster.ok("tenant create kept");
            cluster.stop(1, 2, 3);
            cluster.emptyDisk(1);
            cluster.emptyDisk(2);
            cluster.start(1, 2, 3);
            cluster.awaitSaying("`hawser node vouch --accept-loss 1 2`");
            cluster.refused("node vouch 1", "cannot be vouched for");
            cluster.ok("node vouch --accept-loss 1 2");
            cluster.awaitAtRest();
            cluster.ok("tenant create after");
        }
    }
}
