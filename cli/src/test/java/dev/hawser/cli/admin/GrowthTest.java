package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.cli.cluster.ClusterSpec;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.client.Profile;
import dev.hawser.directory.Build;
import dev.hawser.directory.records.Change;
import dev.hawser.node.config.ClusterFounder;
import dev.hawser.protocol.Shards;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Bundles from when a cluster was small could run as that cluster, so growing retires their keys. */
@ExtendWith(ShortWaits.class)
class GrowthTest {
    @TempDir
    Path dir;

    @Test
    void currentFilesRefuseABundleFromTheDaysOfOneNode() throws Exception {
        try (var cluster = found(1)) {
            cluster.ok("tenant create acme");
            cluster.stop(1);
            Vaults.copy(cluster.bundle(1), dir.resolve("backup"));
            Path oldProfile = Files.copy(cluster.profile, dir.resolve("old.profile"));
            cluster.start(1);
            cluster.awaitAtRest();
            add(cluster, 2, 3);
            cluster.ok("shards rebalance --measure 0");
            assertEquals(0, cluster.run(cluster.profile, new byte[]{'1'}, "append acme s").exit());
            cluster.stop(1, 2, 3);

            Files.move(cluster.bundle(1), dir.resolve("replaced"));
            Files.move(dir.resolve("backup"), cluster.bundle(1));
            cluster.start(1);
            cluster.await("the backup serves those who know no better",
                    () -> cluster.run(oldProfile, new byte[0], "read acme s").exit() == 0);
            assertNotEquals(0, cluster.run("read acme s --timeout 1").exit());
            assertEquals(List.of(1, 2, 3), Profile.load(cluster.profile).retirements().rekeyedNodes(),
                    "a newcomer's first bundle would pass the backup's answers on");
            CertificateFactory x509 = CertificateFactory.getInstance("X.509");
            try (var crl = Files.newInputStream(cluster.dir.resolve("crl.pem"))) {
                assertNotNull(((X509CRL) x509.generateCRL(crl)).getRevokedCertificates(), "HTTPS callers are told too");
            }
        }
    }

    /** It would otherwise keep a key in force, and could elect with two old bundles. */
    @Test
    void threeGrowToFiveOnlyOnceAMemberThatIsDownIsRemoved() throws Exception {
        try (var cluster = found(3)) {
            cluster.stop(3);
            add(cluster, 4, 5, 6);
            cluster.refused("shards rebalance --measure 0", "node 3 gave no answer");
            assertEquals(3, cluster.running(1).engine().directory().topology().placement(0).target().size());

            cluster.ok("node remove 3");
            cluster.ok("shards rebalance --measure 0");
            List<Integer> rekeyed = Profile.load(cluster.profile).retirements().rekeyedNodes();
            assertEquals(List.of(1, 2), rekeyed.stream().limit(2).toList());

            cluster.ok("node drain 1");
            long floor = cluster.running(2).engine().directory().keyFloor(2);
            cluster.ok("node restore 1");
            assertEquals(floor, cluster.running(2).engine().directory().keyFloor(2),
                    "four need the same majority as five");
        }
    }

    /** It would otherwise keep a key in force, and forward calls to an old bundle. */
    @Test
    void growthWaitsForANewcomerThatIsDown() throws Exception {
        try (var cluster = found(1)) {
            add(cluster, 2, 3, 4);
            cluster.stop(4);
            cluster.refused("shards rebalance --measure 0", "node 4 gave no answer");
            assertEquals(List.of(1), cluster.running(1).engine().directory().topology().placement(0).target());
        }
    }

    /** The emptied nodes know only the founding one, and cannot reach the order that their bundles pin. */
    @Test
    void aGrownClusterIsRecoveredFromItsFirstNode() throws Exception {
        try (var cluster = found(1)) {
            cluster.ok("tenant create acme");
            assertEquals(0, cluster.run(cluster.profile, new byte[]{'1'}, "append acme s").exit());
            add(cluster, 2, 3);
            cluster.ok("shards rebalance --measure 0");
            cluster.awaitAtRest();
            cluster.stop(1);
            cluster.await("the others serve", () -> !cluster.run("status").out().contains("DOWN"));
            cluster.ok(
                    "node add --host 127.0.0.1 --zone z4 --port " + Ports.freeBase(1) + " --out " + cluster.bundle(4));
            cluster.await("both have pinned it",
                    () -> IntStream.of(2, 3).mapToObj(node -> cluster.running(node).engine().directory())
                            .allMatch(copy -> copy.topology().hasNode(4)
                                    && copy.pinned().index() >= copy.topology().node(4).since()));
            cluster.stop(2, 3);
            cluster.emptyDisk(2);
            cluster.emptyDisk(3);
            cluster.start(1, 2, 3);

            cluster.awaitSaying("node vouch --accept-loss 2 3");
            var recovery = CompletableFuture.supplyAsync(() -> cluster.ok("node vouch --accept-loss 2 3 --gone 4"));
            LostMajorityTest.restartWhenStopped(cluster, 2, 3);
            recovery.get();
            assertEquals("1", cluster.ok("read acme s --raw").out());
        }
    }

    @Test
    void aRebalanceThatPlansNothingStillWaitsForTheMovesUnderWay() throws Exception {
        try (var cluster = found(1)) {
            add(cluster, 2, 3);
            cluster.stop(3);
            try (Admin admin = Admin.connect(cluster.profile)) {
                admin.order(List.of(new Change.Place(Shards.DIRECTORY, 0, List.of(1, 2, 3)),
                        new Change.Place(0, 0, List.of(2, 1, 3))));
            }
            assertTrue(cluster.ok("shards rebalance --measure 0 --dry-run").toString().contains("0 shards would move"));
            cluster.refused("shards rebalance --measure 0 --timeout 1", "still moving");
            cluster.start(3);
            cluster.ok("shards rebalance --measure 0");
            assertEquals(3, cluster.status().at("/shards/0/members").size());
        }
    }

    private OperatedCluster found(int nodes) throws Exception {
        ClusterSpec spec = ClusterSpec.of(nodes, 1, Ports.freeBase(nodes));
        ClusterFounder.found(dir.resolve("cluster"), IntStream.rangeClosed(1, nodes).mapToObj(spec::listening).toList(),
                1,
                5, spec.setsPerNode(), _ -> Map.of("memory", "32MiB"));
        var cluster = new OperatedCluster(dir.resolve("cluster"), nodes, 0);
        cluster.start(IntStream.rangeClosed(1, nodes).toArray());
        cluster.await("it has its level", () -> cluster.running(1).engine().directory().level() > Build.FIRST_LEVEL);
        cluster.awaitAtRest();
        return cluster;
    }

    private static void add(OperatedCluster cluster, int... nodes) throws Exception {
        for (int node : nodes) {
            cluster.ok("node add --host 127.0.0.1 --zone z" + node + " --port " + Ports.freeBase(1) + " --out "
                    + cluster.bundle(node));
            cluster.start(node);
            cluster.await("it has joined", () -> cluster.running(node).engine().isCurrent());
        }
    }
}
