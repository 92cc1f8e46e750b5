package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.Names;
import dev.hawser.admin.ReplicaStatus;
import dev.hawser.admin.Sparing;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Profile;
import dev.hawser.directory.records.Change;
import dev.hawser.engine.recovery.LogCopy;
import dev.hawser.node.operations.RecoveryOperations;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostMajorityTest {
    @TempDir
    Path dir;

    /** No copy is left of the directory's log, or of the move of either shard. The drained node has all the orders. */
    @Test
    void afterEveryMembersDiskIsLostOrdersStayInForceAndTheFoldersVerify() throws Exception {
        try (var cluster = new OperatedCluster(dir, 6, 1, Map.of())) {
            int drained = cluster.status().get("directory").get("members").get(0).asInt();
            cluster.ok("node drain " + drained);
            cluster.ok("tenant create kept");
            cluster.awaitAtRest();
            int[] lost = IntStream.rangeClosed(1, 6).filter(node -> node != drained).toArray();
            cluster.stop(lost);
            for (int node : lost) {
                cluster.emptyDisk(node);
            }
            cluster.start(lost);
            String accept = "node vouch --accept-loss "
                    + IntStream.of(lost).mapToObj(String::valueOf).collect(Collectors.joining(" "));
            cluster.awaitSaying(accept);
            cluster.ok(accept);
            cluster.awaitAtRest();
            cluster.ok("tenant create after");
            assertTrue(cluster.ok("tenant list").out().contains("kept"));

            cluster.stop(lost);
            for (int node : lost) {
                cluster.ok("verify --data " + cluster.bundle(node).resolve("data"));
            }
        }
    }

    /** Node 3 misses orders that give the other two a base, or a pin, to which no delta leads once their disks are lost. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAcceptedLossGoesOnFromACopyThatIsBehindTheBundles(boolean byPin) throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            stopNode3(cluster);
            if (byPin) {
                cluster.ok(add(cluster));
                awaitInTrust(cluster, "directory-position", 1, 2);
            } else {
                orderABase(cluster);
            }
            loseTheOtherDisks(cluster);
            var vouch = CompletableFuture
                    .supplyAsync(() -> cluster.ok("node vouch --accept-loss 1 2" + (byPin ? " --gone 4" : "")));
            restartWhenStopped(cluster, 1, 2);
            assertTrue(vouch.get().err().contains("those orders are lost"));
            assertServes(cluster);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noLossIsAcceptedThatWouldBringAnEndedKeyBack(boolean ofANode) throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            String key = cluster.ok("tenant create ended --json").json().get("key").asText();
            stopNode3(cluster);
            if (ofANode) {
                try (Admin admin = Admin.connect(cluster.profile)) {
                    new Rotation(admin, admin.authority()).start(admin.status(), List.of(1));
                }
                awaitInTrust(cluster, "key-floor = 1", 1, 2);
                awaitInTrust(cluster, "directory-position", 1, 2);
            } else {
                cluster.ok("credential revoke " + key);
                orderABase(cluster);
            }
            loseTheOtherDisks(cluster);
            String trust = Files.readString(cluster.bundle(1).resolve("keys/trust"));
            var refused = cluster.run("node vouch --accept-loss 1 2");
            assertEquals(1, refused.exit());
            assertTrue(refused.err().contains(ofANode ? "retired keys of node 1" : "the revocation of 1 credential"),
                    refused.err());
            assertEquals(trust, Files.readString(cluster.bundle(1).resolve("keys/trust")));
        }
    }

    /** The shard's first record reaches only the emptied nodes, which then have no log to go on from. */
    @Test
    void aRecoveryThatFailsHalfWayIsRunAgain() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            stopNode3(cluster);
            loseTheOtherDisks(cluster);
            assertTrue(cluster.ok("node vouch --accept-loss 1 2 --dry-run").out().contains("Would recover shard 0"));
            AtomicInteger calls = new AtomicInteger();
            cluster.replace(3, RecoveryOperations.FOUND, honest -> (credential, call) -> calls.incrementAndGet() != 2
                    ? honest.call(credential, call)
                    : Reply.Failure.of(ErrorCode.BAD_REQUEST, "not now"));
            cluster.refused("node vouch --accept-loss 1 2", "run this again");
            cluster.awaitSaying("different histories");
            assertTrue(cluster.ok("node vouch --accept-loss 1 2").err().contains("Recovered shard 0 from entry"));
            assertServes(cluster);
        }
    }

    @Test
    void aShardGoesOnWithoutAMemberThatCouldSaveItOnlyOnceThatIsAgreed() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            stopNode3(cluster);
            assertEquals(0, cluster.run(cluster.profile, new byte[]{'8'}, "append acme account --id given-up").exit());
            cluster.ok("tenant create given-up");
            cluster.stop(1, 2);
            cluster.emptyDisk(2);
            cluster.start(2, 3);
            cluster.awaitSaying("node vouch --accept-loss 1 2");
            cluster.refused("node vouch --accept-loss 2", "no answer from node 1");
            cluster.refused("node vouch --accept-loss 1 2", "no answer from node 1");
            cluster.refused("node vouch 2 3", "cannot be vouched for");
            cluster.ok("node vouch --accept-loss 2 --gone 1");
            assertServes(cluster);

            cluster.start(1);
            restartWhenStopped(cluster, 1);
            cluster.await("it has rejoined", () -> cluster.run("read acme account --raw --node 1").out().equals("7"));
            cluster.awaitAtRest();
            assertNull(cluster.running(1).engine().directory().tenant("given-up"));
            try (var files = Files.list(cluster.bundle(1).resolve("data/set-aside"))) {
                assertTrue(Files.readString(files.findFirst().orElseThrow()).contains("\"id\":\"given-up\""));
            }
            cluster.stop(1);
            cluster.ok("verify --data " + cluster.bundle(1).resolve("data"));
        }
    }

    @Test
    void nothingIsRecoveredWhileSilentNodesCouldServeAShard() throws Exception {
        try (var cluster = new OperatedCluster(dir, 8, 1, Map.of())) {
            append(cluster);
            cluster.awaitAtRest();
            List<Integer> members = cluster.running(1).engine().directory().topology().placement(Shards.DIRECTORY)
                    .current();
            int[] silent = IntStream.rangeClosed(1, 8).filter(node -> !members.contains(node)).toArray();
            int[] lost = members.stream().mapToInt(node -> node).sorted().limit(3).toArray();
            String advice = "Start or reconnect those nodes";
            cluster.stop(silent);
            cluster.refused("node vouch --accept-loss --put-back", advice);

            cluster.stop(lost);
            for (int node : lost) {
                cluster.emptyDisk(node);
            }
            cluster.start(lost);
            cluster.awaitSaying(advice);
            String namingAll = "node vouch --accept-loss 1 2 3 4 5 6 7 8";
            cluster.refused(namingAll, advice);

            cluster.emptyDisk(silent[0]);
            cluster.start(silent[0]);
            cluster.await("it answers", () -> cluster.run("status").out().contains("6 of 8 nodes answer"));
            namingAll += " --gone " + silent[1];
            cluster.refused(namingAll, "no answer from node " + silent[2] + ",");
            assertTrue(cluster.ok(namingAll + " --gone " + silent[2]).err().contains("Recovered the directory"));
            cluster.ok("tenant create globex");
        }
    }

    /** Node 3 reports a history of its own for shard 0, and is behind on shard 1. */
    @Test
    void aChoiceThatOneShardAsksForCostsAnotherNothing() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 2, Map.of())) {
            cluster.awaitAtRest();
            cluster.misreport(3, RecoveryOperations.COPIES, reply -> new WireWriter()
                    .list(WireReader.leading(reply, in -> in.list(3, LogCopy::read)).stream()
                            .map(LostMajorityTest::forkedOrBehind).toList(), LogCopy::write)
                    .toBytes());
            String dryRun = "node vouch --accept-loss --put-back --dry-run";
            cluster.refused(dryRun, "add `--from N`");
            List<String> plans = cluster.ok(dryRun + " --from 3").out().lines().toList();
            assertTrue(plans.stream().anyMatch(line -> line.matches(".*shard 0 .* on node 3.")), plans::toString);
            assertTrue(plans.stream().anyMatch(line -> line.matches(".*shard 1 .* on node [12].")), plans::toString);
        }
    }

    private static LogCopy forkedOrBehind(LogCopy copy) {
        LogPosition first = new LogPosition(copy.last().term(), 1, Hash.ZERO);
        RecoveryRecord history = copy.shard() != 0
                ? copy.history()
                : RecoveryRecord.NONE.fork(0, new RecoveryRecord.Fork(new Id128(1, 1), first), List.of(), List.of(3))
                        .signed(Hash.ZERO, 0, SigningKey.generate(new SecureRandom()));
        return new LogCopy(copy.shard(), history, history, copy.shard() == 1 ? first : copy.last(), 1,
                copy.configuration(), copy.generation(), false);
    }

    /** As their supervisors would. */
    static void restartWhenStopped(OperatedCluster cluster, int... nodes) throws Exception {
        cluster.await("they stop, to be started again",
                () -> IntStream.of(nodes).allMatch(node -> cluster.running(node).stopped().isDone()));
        cluster.stop(nodes);
        cluster.start(nodes);
    }

    @Test
    void aShardThatCanDoWithoutTheLostDiskIsLeftAlone() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            stopNode3(cluster);
            cluster.emptyDisk(3);
            cluster.start(3);
            assertTrue(cluster.ok("node vouch --accept-loss 3").err().contains("No shard of node 3 needs a recovery"));
            assertServes(cluster);
        }
    }

    /** One that was overtaken would leave a record in the archive that no history names. */
    @Test
    void twoCommandsTakeTurns() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of()); Admin admin = Admin.connect(cluster.profile)) {
            append(cluster);
            admin.survey();
            RecoveryCalls first = new RecoveryCalls(admin);
            first.halt(1, List.of(1, 2, 3), List.of(0));
            AtomicInteger refusals = new AtomicInteger();
            cluster.replace(1, RecoveryOperations.HALT, honest -> (credential, call) -> {
                Reply reply = honest.call(credential, call);
                refusals.addAndGet(reply instanceof Reply.Failure ? 1 : 0);
                return reply;
            });
            var second = CompletableFuture.supplyAsync(() -> cluster.ok("node vouch --accept-loss --put-back"));
            cluster.await("the second waits", () -> refusals.get() > 0 || second.isDone());
            assertTrue(refusals.get() > 0);
            first.found(1, List.of(1, 2, 3), List.of());
            assertTrue(second.get().err().contains("Recovered shard 0"));
            assertServes(cluster);
        }
    }

    private static void stopNode3(OperatedCluster cluster) throws Exception {
        append(cluster);
        long version = cluster.running(1).engine().directory().version();
        cluster.await("node 3 has stored the tenant",
                () -> cluster.running(3).engine().failureDetector().hasSyncedDirectory(3, version));
        cluster.stop(3);
    }

    private static void orderABase(OperatedCluster cluster) throws Exception {
        for (int tenant = 0; tenant < 20; tenant++) {
            cluster.ok("tenant create t" + tenant);
        }
        cluster.await("both bundles have a base",
                () -> IntStream.of(1, 2).allMatch(node -> Files.exists(cluster.bundle(node).resolve("directory"))));
    }

    private static void loseTheOtherDisks(OperatedCluster cluster) throws Exception {
        cluster.stop(1, 2);
        cluster.emptyDisk(1);
        cluster.emptyDisk(2);
        cluster.start(1, 2, 3);
        cluster.awaitSaying("node vouch --accept-loss 1 2");
    }

    @Test
    void noAdminKeyAloneTakesABundleBack() throws Exception {
        try (var cluster = new OperatedCluster(dir, 1, 1, Map.of());
                HawserClient client = HawserClient.connect(Profile.load(cluster.profile))) {
            String refusal = new AdminClient(client)
                    .fallBack(List.of(1), cluster.running(1).engine().directory().position(), false).get().failed()
                    .get(1);
            assertTrue(refusal.contains("authority file"), refusal);
        }
    }

    /** The shard moves to five other nodes. One node that never had it is copied after that, and all the rest before. */
    @Test
    void aShardComesBackFromItsFormerMembersAfterAPutBack() throws Exception {
        try (var cluster = new OperatedCluster(dir, 11, 1, Map.of())) {
            append(cluster);
            List<Integer> before = cluster.running(1).engine().directory().topology().placement(0).current();
            List<Integer> others = IntStream.rangeClosed(1, 11).filter(node -> !before.contains(node)).boxed().toList();
            List<Integer> after = others.subList(0, 5);
            int[] early = Stream.concat(before.stream(), after.stream()).mapToInt(node -> node).toArray();
            backUp(cluster, early);
            try (Admin admin = Admin.connect(cluster.profile)) {
                admin.order(List.of(new Change.Place(0, 0, after)));
            }
            int late = others.getLast();
            cluster.await("it has moved", () -> cluster.running(late).engine().directory().settledGeneration(0) == 1);
            putBack(cluster, "directory-.*\n", early);

            String accept = "node vouch --accept-loss " + Names.arguments(after);
            cluster.awaitSaying(accept);

            try (Admin admin = Admin.connect(cluster.profile)) {
                cluster.await("its holders are needed",
                        () -> Sparing.ofStop(admin.survey(), Set.copyOf(before)).shardsAtRisk().contains(0));
            }
            cluster.ok(accept);
            assertServes(cluster);
            cluster.awaitAtRest();
            assertEquals(after, cluster.running(late).engine().directory().topology().placement(0).current());
        }
    }

    /** The move waits for a second newcomer, so the first has every event and no vote. */
    @Test
    void aShardGoesOnFromTheCopyOfAMovesNewcomer() throws Exception {
        try (var cluster = new OperatedCluster(dir, 11, 1, Map.of())) {
            append(cluster);
            List<Integer> before = cluster.running(1).engine().directory().topology().placement(0).current();
            List<Integer> others = IntStream.rangeClosed(1, 11).filter(node -> !before.contains(node)).boxed().toList();
            int newcomer = others.getFirst();
            int absent = others.getLast();
            cluster.stop(absent);
            try (Admin admin = Admin.connect(cluster.profile)) {
                admin.order(List.of(new Change.Place(0, 0, List.of(before.getFirst(), newcomer, absent))));
                cluster.await("the newcomer has a copy", () -> {
                    ReplicaStatus copy = admin.survey().shard(0).replicas().get(newcomer);
                    return copy != null && copy.isCopy();
                });
            }
            int[] lost = before.stream().mapToInt(node -> node).toArray();
            cluster.stop(lost);
            for (int node : lost) {
                cluster.emptyDisk(node);
            }
            cluster.start(lost);
            String accept = "node vouch --accept-loss "
                    + Names.arguments(Stream.concat(before.stream(), Stream.of(absent)).sorted().toList());
            cluster.awaitSaying(accept);
            cluster.ok(accept + " --gone " + absent);
            assertServes(cluster);
        }
    }

    @Test
    void aPutBackToBeforeAMoveOfTheDirectoryNeedsNoEditOfTheBundles() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            int[] all = {1, 2, 3};
            append(cluster);
            backUp(cluster, all);
            try (Admin admin = Admin.connect(cluster.profile)) {
                admin.order(List.of(new Change.Place(Shards.DIRECTORY, 0,
                        admin.directory().topology().placement(Shards.DIRECTORY).current().reversed())));
            }
            awaitInTrust(cluster, "directory-generation", all);
            putBack(cluster, "", all);
            cluster.awaitSaying("--put-back");
            assertEquals(1, cluster.run("status --check").exit());
            var recovery = CompletableFuture.supplyAsync(() -> cluster.ok("node vouch --accept-loss --put-back"));
            restartWhenStopped(cluster, all);
            assertTrue(recovery.get().err().contains("Recovered the directory"));
            assertServes(cluster);
            assertForwards(cluster, all);
        }
    }

    @Test
    void aLostRemovalCanBeRepeatedThoughThatNodeSignedTheRoutes() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            cluster.awaitAtRest();
            cluster.stop(2);
            cluster.await("nodes 1 and 3 serve", () -> cluster.run("status").out().contains("1 of 1 shard"));
            append(cluster);
            cluster.start(2);
            cluster.awaitAtRest();
            backUp(cluster, 1, 2, 3);
            cluster.ok("node remove 3");
            awaitInTrust(cluster, "key-floor = 3", 1, 2);
            awaitInTrust(cluster, "directory-generation", 1, 2);
            cluster.stop(3);
            putBack(cluster, "", 1, 2);
            String command = "node vouch --accept-loss --put-back --gone 3";
            cluster.await("its peers miss it", () -> cluster.run(command + " --dry-run").exit() == 0);
            var recovery = CompletableFuture.supplyAsync(() -> cluster.ok(command));
            restartWhenStopped(cluster, 1, 2);
            assertTrue(recovery.get().err().contains("Recovered the directory"));
            cluster.ok("node remove 3");
            assertServes(cluster);
        }
    }

    @Test
    void anIdThatWasRemovedInALostHistoryIsNotGivenAgain() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            int[] all = {1, 2, 3};
            append(cluster);
            backUp(cluster, all);
            String profile = Files.readString(cluster.profile);
            cluster.ok(add(cluster));
            cluster.ok("node remove 4 --no-wait");
            awaitInTrust(cluster, "key-floor = 4", all);
            Files.writeString(cluster.profile, profile);
            putBack(cluster, "directory-.*\n", all);
            assertServes(cluster);
            assertEquals(5, cluster.ok(add(cluster) + "-again --json").json().get("node").asInt());
            assertForwards(cluster, all);
        }
    }

    private String add(OperatedCluster cluster) {
        return "node add --host 127.0.0.1 --zone zone-3 --port " + cluster.sparePort + " --out " + dir.resolve("added");
    }

    private static void append(OperatedCluster cluster) {
        cluster.ok("tenant create acme");
        assertEquals(0, cluster.run(cluster.profile, new byte[]{'7'}, "append acme account").exit());
    }

    static void backUp(OperatedCluster cluster, int... nodes) throws Exception {
        cluster.stop(nodes);
        for (int node : nodes) {
            assertEquals(0, new ProcessBuilder("cp", "-a", cluster.bundle(node).resolve("data").toString(),
                    cluster.bundle(node).resolve("backup").toString()).start().waitFor());
        }
        cluster.start(nodes);
        cluster.awaitAtRest();
    }

    static void awaitInTrust(OperatedCluster cluster, String text, int... nodes) throws Exception {
        for (int node : nodes) {
            cluster.await(text, () -> Files.readString(cluster.bundle(node).resolve("keys/trust")).contains(text));
        }
    }

    static void putBack(OperatedCluster cluster, String lines, int... nodes) throws Exception {
        cluster.stop(nodes);
        for (int node : nodes) {
            cluster.emptyDisk(node);
            Files.move(cluster.bundle(node).resolve("backup"), cluster.bundle(node).resolve("data"));
        }
        deleteFromTrust(cluster, lines, nodes);
        cluster.start(nodes);
    }

    private static void deleteFromTrust(OperatedCluster cluster, String lines, int... nodes) throws Exception {
        for (int node : nodes) {
            Path trust = cluster.bundle(node).resolve("keys/trust");
            Files.writeString(trust, Files.readString(trust).replaceAll(lines, ""));
        }
    }

    private static void assertServes(OperatedCluster cluster) throws Exception {
        cluster.await("it serves", () -> cluster.run("read acme account --raw").out().equals("7"));
        cluster.ok("tenant create globex");
    }

    private static void assertForwards(OperatedCluster cluster, int... nodes) throws Exception {
        Request request = new Request.Call(Profile.load(cluster.profile).key(), AdminClient.VERSION, new byte[0]);
        for (int node : nodes) {
            CompletableFuture<Reply> reply = new CompletableFuture<>();
            cluster.running(node).forward(request, (_, answer) -> answer.accept(new Reply.Result(new byte[0])),
                    reply::complete);
            assertInstanceOf(Reply.Result.class, reply.get());
        }
    }
}
