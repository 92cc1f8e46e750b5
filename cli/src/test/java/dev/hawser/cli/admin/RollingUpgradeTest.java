package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.Answers;
import dev.hawser.directory.Build;
import dev.hawser.directory.records.Change;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.Id128;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes under load go from a build of level 3 to this one, to which a quota stands for a new feature. */
class RollingUpgradeTest {
    private static final int OLD = Build.THIRD_LEVEL;
    private static final int NEW = Build.FOURTH_LEVEL;
    private static final Build BEFORE = new Build("before", OLD, Build.CURRENT.kindLevels());
    private static final Build NEXT = new Build("next", NEW,
            Stream.concat(Build.CURRENT.kindLevels().entrySet().stream(),
                    Stream.of(Map.entry(Change.SetQuota.class, NEW)))
                    .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    private static final String STOPS = "the cluster is at level " + NEW + ", and this build of Hawser";

    @TempDir
    Path dir;
    private OperatedCluster cluster;

    @BeforeEach
    void start() throws Exception {
        cluster = new OperatedCluster(dir, 5, 4, Map.of(), BEFORE);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void anUpgradeRollsWithNoClientError() throws Exception {
        cluster.ok("archive set " + dir.resolve("vault"));
        try (Traffic _ = new Traffic(cluster)) {
            assertEquals(OLD, cluster.ok("cluster upgrade --json").json().get("level").asInt());
            for (int node = 1; node <= 4; node++) {
                restart(node, NEXT);
            }
            assertEquals(List.of("next", "next", "next", "next", BEFORE.version()),
                    cluster.status().get("nodes").findValuesAsText("version"));
            cluster.refused("cluster upgrade", "node 5: runs " + BEFORE.version());
            awaitSafeToStop(5);
            cluster.stop(5);
            cluster.refused("cluster upgrade", "node 5: does not answer");
            cluster.start(NEXT, 5);
            cluster.awaitAtRest();
            cluster.refused("tenant quota traffic 9000000", "needs level " + NEW);
            cluster.awaitSaying("`hawser cluster upgrade` raises it");

            // Until the level rises, a node can go back.
            cluster.ok("archive flush --timeout 60");
            restart(2, BEFORE);
            restart(2, NEXT);
            assertEquals(OLD, cluster.status().get("level").asInt());

            raiseWhileNode5GoesBack();
            assertEquals(NEW, cluster.status().get("level").asInt());
            cluster.ok("tenant quota traffic 9000000");
            cluster.stop(5);
            cluster.start(NEXT, 5);
            cluster.await("node 5 has the quota",
                    () -> cluster.running(5).engine().directory().tenant("traffic").bytesPerSecond() == 9_000_000);

            awaitSafeToStop(1);
            cluster.stop(1);
            assertTrue(assertThrows(IOException.class, () -> cluster.start(BEFORE, 1)).getMessage().contains(STOPS));
            cluster.start(NEXT, 1);
            assertEquals(NEW, cluster.ok("cluster upgrade --json").json().get("previous_level").asInt());
        }
    }

    /** It has consented, and is running the old build when the order commits. */
    private void raiseWhileNode5GoesBack() throws Exception {
        try (Admin admin = Admin.connect(cluster.profile)) {
            Id128 order = Admin.newOrderId();
            Answers<Seal> consents = admin.calls().consents(List.of(1, 2, 3, 4, 5), order, NEW).join();
            restart(5, BEFORE);
            assertEquals(Set.of(5), admin.calls().consents(List.of(1, 5), order, NEW).join().failed().keySet());
            admin.awaitSpread(admin.carryOut(
                    Admin.draft(order, List.of(new Change.RaiseLevel(NEW, List.copyOf(consents.given().values())))))
                    .index());
        }
        assertStops(5);
    }

    @Test
    void anOldBuildThatJoinsAfterTheRiseStops() throws Exception {
        for (int node = 1; node <= 5; node++) {
            restart(node, NEXT);
        }
        assertEquals(NEW, cluster.ok("cluster upgrade --json").json().get("level").asInt());

        cluster.ok("node add --host 127.0.0.1 --port " + cluster.sparePort + " --zone z --out " + cluster.bundle(6));
        cluster.start(BEFORE, 6);
        assertStops(6);
    }

    private void assertStops(int node) {
        Throwable cause = assertThrows(ExecutionException.class,
                () -> cluster.running(node).stopped().get(90, TimeUnit.SECONDS)).getCause();
        assertTrue(assertInstanceOf(IOException.class, cause).getMessage().contains(STOPS), cause::toString);
        assertEquals(OLD, cluster.running(node).engine().directory().level());
    }

    private void restart(int node, Build build) throws Exception {
        awaitSafeToStop(node);
        cluster.stop(node);
        cluster.start(build, node);
        cluster.awaitAtRest();
    }

    private void awaitSafeToStop(int node) throws Exception {
        cluster.await("node " + node + " is safe to stop", () -> cluster.run("node safe-to-stop " + node).exit() == 0);
    }
}
