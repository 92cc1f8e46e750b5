package dev.hawser.cli.admin;

import static dev.hawser.cli.admin.Vaults.append;
import static dev.hawser.cli.admin.Vaults.archiving;
import static dev.hawser.cli.admin.Vaults.flush;
import static dev.hawser.cli.admin.Vaults.restore;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A recovery gives up events that the archive has, and the cluster is lost as soon as the operator is told that it is done. */
@Timeout(240)
class ArchivedLossTest {
    private static final String UNMARKED = "a restore may bring back what was given up";

    @TempDir
    Path dir;

    @Test
    void anAcceptedLossSucceedsOnlyOnceTheArchiveShowsIt() throws Exception {
        try (var cluster = archiving(dir, 1, Map.of())) {
            archiveWithout(cluster, 3);
            loseDisks(cluster, 1, 2);
            Path away = unmount();
            cluster.start(1, 2, 3);
            cluster.awaitSaying("node vouch --accept-loss 1 2");
            cluster.refused("node vouch --accept-loss 1 2", UNMARKED);
            cluster.awaitSaying("node vouch --accept-loss 1 2");
            Files.move(away, dir.resolve("vault"));
            cluster.ok("node vouch --accept-loss 1 2");
            awaitRecovered(cluster);
            cluster.stop(1, 2, 3);
            assertRestoresTheFirstEvent(cluster);
        }
    }

    @Test
    void soDoesOneThatGoesOnWithoutAMember() throws Exception {
        try (var cluster = archiving(dir, 1, Map.of())) {
            archiveWithout(cluster, 3);
            cluster.stop(1);
            loseDisks(cluster, 2);
            unmount();
            cluster.start(2, 3);
            cluster.awaitSaying("node vouch --accept-loss 1 2");
            cluster.refused("node vouch --accept-loss 2 --gone 1", UNMARKED);
            cluster.ok("node vouch --accept-loss 2 --gone 1 --without-archive");
            awaitRecovered(cluster);
        }
    }

    @Test
    void aPowerCutThatTakesTheStoreWaitsForItOrForAnOperator() throws Exception {
        try (var cluster = archiving(dir, 1, Map.of())) {
            archiveOne(cluster);
            cluster.stop(1, 2, 3);
            unmount();
            cluster.start(1, 2, 3);
            cluster.awaitSaying("`hawser node vouch --without-archive 1 2 3`");
            cluster.ok("node vouch --without-archive 1 2 3");
            cluster.await("it reads", () -> cluster.run("read acme s").exit() == 0);
        }
    }

    /** With the store away, only the bundles show that the data folders are copies. */
    @Test
    void aPutBackWaitsForTheCommandAndThatForTheArchive() throws Exception {
        try (var cluster = archiving(dir, 1, Map.of())) {
            archiveOne(cluster);
            LostMajorityTest.backUp(cluster, 1, 2, 3);
            archiveMore(cluster);
            Path away = unmount();
            LostMajorityTest.putBack(cluster, "directory-.*\n", 1, 2, 3);
            cluster.awaitSaying("--put-back");

            cluster.refused("node vouch --accept-loss --put-back", UNMARKED);
            Files.move(away, dir.resolve("vault"));
            cluster.ok("node vouch --accept-loss --put-back");
            awaitRecovered(cluster);
            cluster.stop(1, 2, 3);
            assertRestoresTheFirstEvent(cluster);
        }
    }

    @Test
    void aRevocationThatOnlyTheArchiveHasStaysInForce() throws Exception {
        try (var cluster = archiving(dir, 1, Map.of())) {
            String key = cluster.ok("tenant create ended --json").json().get("key").asText();
            archiveWithout(cluster, 3);
            cluster.ok("credential revoke " + key);
            flush(cluster);
            loseDisks(cluster, 1, 2);
            cluster.start(1, 2, 3);
            cluster.awaitSaying("node vouch --accept-loss 1 2`");
            assertTrue(
                    cluster.ok("node vouch --accept-loss 1 2 --dry-run").out().contains("which only a restore keeps"));
            cluster.ok("node vouch --accept-loss 1 2");
            assertNull(cluster.running(1).engine().directory().unrevoked(key));
        }
    }

    @Test
    void aDryRunOffersNoRestoreOfWhatARecoveryGaveUp() throws Exception {
        try (var cluster = archiving(dir, 1, Map.of())) {
            archiveWithout(cluster, 3);
            for (int event = 0; event < 20; event++) {
                Vaults.append(cluster, 'x');
            }
            flush(cluster);
            loseDisks(cluster, 1, 2);
            cluster.start(1, 2, 3);
            cluster.awaitSaying("node vouch --accept-loss 1 2`");
            cluster.ok("node vouch --accept-loss 1 2");
            String next = cluster.ok("node vouch --accept-loss --put-back --dry-run").out();
            assertFalse(next.contains("which only a restore keeps"), next);
        }
    }

    private static void archiveOne(OperatedCluster cluster) {
        cluster.ok("tenant create acme");
        append(cluster, '1');
        flush(cluster);
    }

    private static void archiveMore(OperatedCluster cluster) {
        for (int event = 0; event < 20; event++) {
            append(cluster, '2');
        }
        flush(cluster);
    }

    private static void archiveWithout(OperatedCluster cluster, int node) throws Exception {
        archiveOne(cluster);
        cluster.await("it has the first event", () -> cluster.run("read acme s --raw --node " + node).exit() == 0);
        cluster.stop(node);
        archiveMore(cluster);
    }

    private static void loseDisks(OperatedCluster cluster, int... nodes) throws Exception {
        cluster.stop(nodes);
        for (int node : nodes) {
            cluster.emptyDisk(node);
        }
    }

    private Path unmount() throws Exception {
        return Files.move(dir.resolve("vault"), dir.resolve("away"));
    }

    private static void awaitRecovered(OperatedCluster cluster) throws Exception {
        cluster.await("it serves without the store", () -> cluster.run("read acme s --raw").exit() == 0);
        assertEquals("1", cluster.ok("read acme s --raw").out());
    }

    private void assertRestoresTheFirstEvent(OperatedCluster lost) throws Exception {
        lost.ok(restore(dir.resolve("vault"), dir.resolve("bundles"), 3));
        try (var restored = Vaults.restored(dir.resolve("bundles"), 4, 5, 6)) {
            awaitRecovered(restored);
        }
    }
}
