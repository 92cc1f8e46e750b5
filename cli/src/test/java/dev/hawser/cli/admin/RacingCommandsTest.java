package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.pki.AuthorityFile;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.cli.admin.OperatedCluster.Ran;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.client.Profile;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Topology;
import dev.hawser.node.config.Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** One operator's order commits between another's look at the cluster and the order that follows from it. */
@ExtendWith(ShortWaits.class)
class RacingCommandsTest {
    @TempDir
    Path dir;

    /** Holds back the next order with this in its summary, and every copy of it, until {@code first} has run. */
    private static CompletableFuture<Ran> before(OperatedCluster cluster, String summary, Supplier<Ran> first) {
        CompletableFuture<Void> arrived = new CompletableFuture<>();
        CompletableFuture<Ran> ran = arrived.thenApplyAsync(_ -> first.get(), task -> new Thread(task).start());
        IntStream.rangeClosed(1, 3).forEach(node -> cluster.replace(node, AdminClient.ORDER,
                honest -> (credential, call) -> {
                    if (!ran.isDone() && cluster.running(node).engine().directory().openOrder(call.body(), 0).summary()
                            .contains(summary)) {
                        arrived.complete(null);
                        ran.join();
                    }
                    return honest.call(credential, call);
                }));
        return ran;
    }

    private static NodeEntry entry(OperatedCluster cluster, int node) throws Exception {
        try (Admin admin = Admin.connect(cluster.profile)) {
            return admin.directory().topology().node(node);
        }
    }

    private static void assertHasNoKey(OperatedCluster cluster, int node) throws Exception {
        NodeEntry entry = entry(cluster, node);
        assertTrue(entry.issued() == null || entry.issued().rank() < entry.keyFloor(), entry.toString());
    }

    @Test
    void aRemovalBehindADrainIsRefused() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 2, Map.of())) {
            var drain = before(cluster, "remove node 1", () -> cluster.run("node drain 3 --no-wait"));
            cluster.refused("node remove 1 --timeout 20", "would have no recovered majority");
            assertEquals(0, drain.get().exit());
            cluster.awaitAtRest();
            assertEquals("[1,2]",
                    cluster.status().get("shards").get(0).get("members").toString().replace("2,1", "1,2"));
        }
    }

    @Test
    void aRevocationBehindARotationRetiresTheNewKeyToo() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            var rotation = before(cluster, "revoke the keys", () -> cluster.run("keys rotate --node 3"));
            cluster.ok("keys revoke --node 3");
            assertEquals(0, rotation.get().exit());
            assertHasNoKey(cluster, 3);
        }
    }

    @Test
    void aRotationBehindARevocationGivesTheNodeNoKey() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            var revocation = before(cluster, "issue key", () -> cluster.run("keys revoke --node 3"));
            cluster.refused("keys rotate --authority --timeout 1", "Still on old keys");
            assertTrue(revocation.get().out().contains("Revoked the keys of node 3"), revocation.get().toString());
            assertHasNoKey(cluster, 3);
        }
    }

    @Test
    void theSecondOfTwoRevocationsIsRefused() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            var first = before(cluster, "revoke the keys of node 2", () -> cluster.run("keys revoke --node 3"));
            cluster.refused("keys revoke --node 2", "would have no recovered majority");
            assertEquals(0, first.get().exit());
            cluster.ok("tenant create after");
        }
    }

    @Test
    void aNodeAddedUnderTheOldAuthorityKeepsARotationUnfinished() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            Path other = Files.copy(cluster.profile, dir.resolve("other.profile"));
            Files.copy(AuthorityFile.beside(cluster.profile), AuthorityFile.beside(other));
            var add = before(cluster, "issue key", () -> cluster.run(other, new byte[0], add(cluster)));
            Ran rotation = cluster.run("keys rotate --authority --json");
            assertEquals(0, add.get().exit(), add.get().toString());
            assertEquals(1, rotation.exit(), rotation.toString());
            assertFalse(rotation.json().get("finished").asBoolean());
            assertEquals("[4]", rotation.json().get("nodes_on_old_keys").toString());

            // Node 4 has never heard, and neither has node 3, if its word is taken.
            AtomicBoolean deaf = new AtomicBoolean(true);
            cluster.replace(3, AdminClient.MARK, honest -> (credential, call) -> deaf.get()
                    ? Reply.Failure.of(ErrorCode.BEHIND, "it has not heard")
                    : honest.call(credential, call));
            cluster.refused("keys revoke --authority", "then run `hawser keys revoke --authority`");
            deaf.set(false);
            assertTrue(cluster.ok("keys revoke --authority").out().contains("Revoked the keys of node 4"));
            cluster.refused("keys revoke --authority", "only one authority is in force");
        }
    }

    @Test
    void aBundleFromBeforeTheAuthorityChangedIsNotAdded() throws Exception {
        try (var cluster = new OperatedCluster(dir, 1, 1, Map.of()); Admin admin = Admin.connect(cluster.profile)) {
            Topology topology = admin.directory().topology();
            Bundle.create(cluster.bundle(4), admin.requireGenuine(topology), topology, null, admin.authority(),
                    Ports.node(2, "z", "127.0.0.1", cluster.sparePort), Map.of());
            cluster.ok("keys rotate --authority");
            cluster.refused(add(cluster), "under an earlier authority");
        }
    }

    @Test
    void aSecondRunOfNodeAddKeepsTheKeysThatTheFirstOrders() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            Path key = cluster.bundle(4).resolve("keys/current.key");
            AtomicBoolean refusing = new AtomicBoolean();
            CompletableFuture<byte[]> made = new CompletableFuture<>();
            List<Integer> exits = new CopyOnWriteArrayList<>();
            AtomicBoolean seen = new AtomicBoolean();
            // While the first order is on its way, one run is told that no order is taken, and another adds the node in another zone.
            IntStream.rangeClosed(1, 3).forEach(node -> cluster.replace(node, AdminClient.ORDER,
                    honest -> (credential, call) -> {
                        if (refusing.get()) {
                            return Reply.Failure.of(ErrorCode.FORBIDDEN, "not now");
                        }
                        if (!seen.getAndSet(true)) {
                            made.complete(Files.readAllBytes(key));
                            refusing.set(true);
                            Ran second = cluster.run(add(cluster));
                            refusing.set(false);
                            exits.add(second.exit());
                            exits.add(cluster.run(add(cluster).replace("--zone z", "--zone y")).exit());
                        }
                        return honest.call(credential, call);
                    }));
            cluster.refused(add(cluster), "another run has added node 4");
            assertEquals(List.of(3, 0), exits);
            assertArrayEquals(made.get(), Files.readAllBytes(key));
        }
    }

    @Test
    void aLeaderWhoseClockIsAnHourAheadStillTakesAnOrderOnce() throws Exception {
        try (var cluster = new OperatedCluster(dir, 1, 1, Map.of()); Admin admin = Admin.connect(cluster.profile)) {
            SignedCommand late = hourOld(List.of(new Change.Remark("late")));
            assertEquals(admin.carryOut(late), admin.carryOut(late));
            assertEquals(Arrays.asList(Outcome.EXPIRED, null), admin.calls().audit(1).stream()
                    .filter(each -> each.summary().equals("late")).map(Outcome::refusal).toList());
        }
    }

    @Test
    void aSlowClockLosesNoRecordAndKeepsNoOperatorLockedOut() throws Exception {
        try (var cluster = new OperatedCluster(dir, 1, 1, Map.of()); Admin admin = Admin.connect(cluster.profile)) {
            assertTrue(admin.record(hourOld(List.of(new Change.Remark("vouched")))));
            assertNull(admin.calls().audit(1).getLast().refusal());

            String old = Profile.load(cluster.profile).key();
            Lockout.renewAdminKey(cluster.profile, RacingCommandsTest::hourOld);
            assertNotEquals(old, Profile.load(cluster.profile).key());
            cluster.ok("tenant create acme");
        }
    }

    private static SignedCommand hourOld(List<Change> changes) {
        return new SignedCommand(Admin.newOrderId(), "ada", System.currentTimeMillis() - Duration.ofHours(1).toMillis(),
                changes);
    }

    private static String add(OperatedCluster cluster) {
        return "node add --host 127.0.0.1 --zone z --out " + cluster.bundle(4) + " --port " + cluster.sparePort;
    }
}
