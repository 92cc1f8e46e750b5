package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.hawser.admin.AdminClient;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.directory.Build;
import dev.hawser.directory.records.Change;
import dev.hawser.protocol.Shards;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No command takes a node's silence, or an empty disk, to mean that there was nothing. */
class UnknownCopiesTest {
    @TempDir
    Path dir;

    @Test
    void aShardIsNotEmptiedWhileItsLastKeeperIsSilent() throws Exception {
        try (var cluster = new OperatedCluster(dir, 6, 1, Map.of())) {
            moveTheShard(cluster, List.of(1, 2, 3));
            loseDisks(cluster, 1, 2);
            String command = "node vouch --accept-loss 1 2";
            cluster.awaitSaying(command + "`");

            AtomicBoolean paused = new AtomicBoolean(true);
            silence(cluster, 3, paused::get);
            cluster.refused(command, "Still down: shard 0, since the disks of node 3 may have more");
            cluster.refused("node vouch 1 2", "cannot be vouched for");
            paused.set(false);
            cluster.ok(command);
            assertEquals("7", cluster.ok("read acme account --raw").out());

            // A run that has nothing to recover still succeeds only if it sees the shard serve.
            List.of(2, 3).forEach(node -> silence(cluster, node, () -> true));
            cluster.refused(command + " --timeout 1", "Still down: shard 0");
        }
    }

    /** The move waits for node 5, so node 4 has the only copy. It falls silent once the command has given it a vote. */
    @Test
    void norIfThatFallsSilentOnceItHasBeenChosen() throws Exception {
        try (var cluster = new OperatedCluster(dir, 6, 1, Map.of()); Admin admin = Admin.connect(cluster.profile)) {
            moveTheShard(cluster, List.of(1, 2, 3));
            cluster.stop(5);
            admin.order(List.of(new Change.Place(0, 1, List.of(1, 4, 5))));
            long end = admin.survey().shard(0).commit();
            cluster.await("node 4 has a copy", () -> {
                var copy = admin.survey().shard(0).replicas().get(4);
                return copy != null && copy.isCopy() && copy.commit() >= end;
            });
            loseDisks(cluster, 1, 2, 3);
            String command = "node vouch --accept-loss 1 2 3 --gone 5 --timeout 60";
            cluster.await("it would go on from node 4",
                    () -> cluster.run(command + " --dry-run").out()
                            .matches("(?s).*shard 0 from entry \\d+ on node 4.*"));

            AtomicBoolean paused = new AtomicBoolean(true);
            silence(cluster, 4, () -> paused.get() && cluster.running(4).engine().directory().settledGeneration(0) > 1);
            cluster.refused(command, "Still down: shard 0, since the disks of node 4 may have more");
            paused.set(false);
            cluster.ok(command);
            assertEquals("7", cluster.ok("read acme account --raw").out());
        }
    }

    /** Two machines are rebuilt from their first bundles. */
    @Test
    void emptyDisksThatSeemNewAreNotVouchedFor() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            cluster.stop(1, 2, 3);
            rebuild(cluster, 1, 2);
            cluster.start(1, 2);
            cluster.awaitSaying("data lost on nodes 1-2");
            String advice = cluster.ok("status").out();
            assertFalse(advice.contains("node vouch 1") || advice.contains("node lost"), advice);
            cluster.refused("node vouch 1 2", "cannot be vouched for");
            cluster.ok("node vouch --accept-loss 1 2 --gone 3");
            cluster.ok("tenant create acme");
        }
    }

    /** That release would take the statement as leave to begin their shards from nothing. */
    @Test
    void norAreThoseOfTheReleaseBeforeToldThatTheLastMemberIsLost() throws Exception {
        Build earlier = new Build("earlier", Build.FOURTH_LEVEL, Build.CURRENT.kindLevels());
        try (var cluster = new OperatedCluster(dir, 6, 1, Map.of(), earlier)) {
            List<Integer> members = cluster.running(1).engine().directory().topology().placement(0).current();
            int apart = IntStream.rangeClosed(1, 6).filter(node -> !members.contains(node)).max().orElseThrow();
            try (Admin admin = Admin.connect(cluster.profile)) {
                admin.order(List.of(new Change.Place(Shards.DIRECTORY, 0, List.of(apart))));
                cluster.awaitAtRest();
                // Otherwise this build would soon hear that the shard may have begun, as that release does not.
                new RecoveryCalls(admin).halt(1, List.of(apart), List.of(Shards.DIRECTORY));
            }
            members.forEach(cluster::stop);
            AtomicBoolean isTold = new AtomicBoolean();
            for (int node : members.subList(0, 2)) {
                rebuild(cluster, node);
                cluster.start(earlier, node);
                cluster.replace(node, AdminClient.LOST_DISKS, honest -> (credential, call) -> {
                    isTold.set(true);
                    return honest.call(credential, call);
                });
                cluster.await("it has the directory",
                        () -> cluster.running(node).engine().directory().settledGeneration(Shards.DIRECTORY) > 0);
            }
            cluster.await("the other nodes are told",
                    () -> cluster.run("node lost --timeout 1 " + members.getLast()).out().contains("Declared"));
            assertFalse(isTold.get());
        }
    }

    private static void rebuild(OperatedCluster cluster, int... nodes) throws Exception {
        for (int node : nodes) {
            cluster.emptyDisk(node);
            Files.deleteIfExists(cluster.bundle(node).resolve("started"));
            Path trust = cluster.bundle(node).resolve("keys/trust");
            if (Files.exists(trust)) {
                Files.writeString(trust, Files.readString(trust).replaceAll("directory-.*\n", ""));
            }
            Files.writeString(cluster.bundle(node).resolve("first-boot"), "");
        }
    }

    /** The directory goes to node 6, where it serves throughout. */
    private static void moveTheShard(OperatedCluster cluster, List<Integer> to) throws Exception {
        cluster.ok("tenant create acme");
        assertEquals(0, cluster.run(cluster.profile, new byte[]{'7'}, "append acme account").exit());
        try (Admin admin = Admin.connect(cluster.profile)) {
            admin.order(List.of(new Change.Place(0, 0, to), new Change.Place(Shards.DIRECTORY, 0, List.of(6))));
            cluster.awaitAtRest();
            cluster.await("the others have deleted their copies", () -> admin.survey().reports().values().stream()
                    .allMatch(report -> to.contains(report.node())
                            || Stream.concat(report.replicas().stream(), report.formerReplicas().stream())
                                    .noneMatch(replica -> replica.shard() == 0)));
        }
    }

    private static void loseDisks(OperatedCluster cluster, int... nodes) throws Exception {
        cluster.stop(nodes);
        for (int node : nodes) {
            cluster.emptyDisk(node);
        }
        cluster.start(nodes);
    }

    private static void silence(OperatedCluster cluster, int node, BooleanSupplier silent) {
        cluster.replace(node, AdminClient.STATUS, honest -> (credential, call) -> silent.getAsBoolean()
                ? Reply.Failure.of(ErrorCode.BAD_REQUEST, "paused")
                : honest.call(credential, call));
    }
}
