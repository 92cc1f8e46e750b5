package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RosterTest {
    private static final String PUT_BACK = "node vouch --accept-loss --put-back";

    @TempDir
    Path dir;

    @Test
    void aRecoveryWaitsForNodesThatNoDiskRemembers() throws Exception {
        try (var cluster = new OperatedCluster(dir, 1, 1, Map.of())) {
            cluster.ok("tenant create acme");
            LostMajorityTest.backUp(cluster, 1);
            cluster.ok(add(cluster));
            LostMajorityTest.putBack(cluster, "directory-.*\n", 1);
            cluster.awaitAtRest();
            cluster.refused(PUT_BACK, "Node 2: only the roster lists it");
            cluster.refused(PUT_BACK + " --gone 1", "node 1 is running");
            assertTrue(cluster.ok(PUT_BACK + " --gone 2").err().contains("Recovered the directory"));
            cluster.ok("tenant create globex");
        }
    }

    @Test
    void afterALostDrainItWaitsForEveryNode() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            cluster.ok("tenant create acme");
            LostMajorityTest.backUp(cluster, 1, 2, 3);
            cluster.ok("node drain 2");
            LostMajorityTest.awaitInTrust(cluster, "directory-generation", 1, 2, 3);
            LostMajorityTest.putBack(cluster, "", 1, 2, 3);
            cluster.awaitSaying("--put-back");
            cluster.stop(3);
            cluster.refused(PUT_BACK, "no answer from node 3");
            cluster.await("its peers miss it", () -> cluster.run(PUT_BACK + " --gone 3 --dry-run").exit() == 0);
            var recovery = CompletableFuture.supplyAsync(() -> cluster.ok(PUT_BACK + " --gone 3"));
            LostMajorityTest.restartWhenStopped(cluster, 1, 2);
            assertTrue(recovery.get().err().contains("Recovered the directory"));
        }
    }

    @Test
    void itDoesNotReturnToChangesOfNodesThatItGaveUp() throws Exception {
        try (var cluster = new OperatedCluster(dir, 1, 1, Map.of())) {
            cluster.ok("tenant create acme");
            Path backup = cluster.bundle(1).resolve("backup");
            LostMajorityTest.backUp(cluster, 1);
            Path before = Files.move(backup, dir.resolve("before"));
            cluster.ok(add(cluster));
            LostMajorityTest.backUp(cluster, 1);
            Path after = Files.move(backup, dir.resolve("after"));

            Files.move(before, backup);
            LostMajorityTest.putBack(cluster, "directory-.*\n", 1);
            cluster.awaitAtRest();
            cluster.ok(PUT_BACK + " --gone 2");

            Files.move(cluster.bundle(1).resolve("lost-data"), dir.resolve("first-lost"));
            Files.move(after, backup);
            LostMajorityTest.putBack(cluster, "directory-.*\n", 1);
            cluster.awaitAtRest();
            cluster.refused(PUT_BACK + " --gone 2", "that an earlier recovery gave up");
            assertTrue(cluster.ok(PUT_BACK + " --gone 2 --without-roster").err().contains("Recovered the directory"));
        }
    }

    @Test
    void withoutTheRosterNothingIsRecoveredByDefault() throws Exception {
        try (var cluster = new OperatedCluster(dir, 1, 1, Map.of()); Admin admin = Admin.connect(cluster.profile)) {
            cluster.ok("tenant create acme");
            Files.delete(admin.secrets().roster(admin.cluster()).path());
            cluster.refused(PUT_BACK, ".roster is missing");
            cluster.ok(PUT_BACK + " --without-roster");
            cluster.ok("cluster upgrade");
            cluster.ok(PUT_BACK);
        }
    }

    @Test
    void noNodeIsAddedThatTheRosterCannotTake() throws Exception {
        try (var cluster = new OperatedCluster(dir, 1, 1, Map.of()); Admin admin = Admin.connect(cluster.profile)) {
            Files.writeString(admin.secrets().roster(admin.cluster()).path(), "node = 1\n");
            cluster.refused(add(cluster), "must first update the roster");
            cluster.ok("tenant create acme");
            assertEquals(1, admin.directory().topology().nodes().size());
        }
    }

    private String add(OperatedCluster cluster) {
        return "node add --host 127.0.0.1 --zone zone-2 --port " + cluster.sparePort + " --out " + dir.resolve("added");
    }
}
