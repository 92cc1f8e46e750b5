package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Provisioning;
import dev.hawser.archive.catalog.LaterOrders;
import dev.hawser.cli.support.Folders;
import dev.hawser.client.Profile;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Change;
import dev.hawser.node.operations.RecoveryArchiveOperations;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.log.KeptRemoval;
import dev.hawser.protocol.log.Removal;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** What a put-back makes of the orders that came after its copies. */
@ExtendWith(ShortWaits.class)
@Timeout(300)
class PutBackOrdersTest {
    private static final String PUT_BACK = "node vouch --accept-loss --put-back";

    @TempDir
    Path dir;

    @Test
    void freezesDeletionsAndTheHoldsOfLostTenantsAreKept() throws Exception {
        try (var cluster = Vaults.archiving(dir, 1, Map.of())) {
            cluster.ok("tenant create frozen");
            cluster.ok("tenant create deleted");
            Executable putBack = copy(cluster);
            cluster.ok("tenant freeze frozen");
            cluster.ok("tenant delete deleted --yes");
            cluster.ok("tenant create late");
            cluster.ok("hold add late");
            cluster.ok("tenant create trial");
            cluster.ok("tenant delete trial --yes");
            Vaults.flush(cluster);
            assertDoesNotThrow(putBack);

            cluster.ok(PUT_BACK);
            Directory directory = cluster.running(1).engine().directory();
            assertAll(() -> assertTrue(directory.tenant("frozen").frozen(), "the freeze"),
                    () -> assertTrue(directory.rules().isDeleted("deleted"), "the deletion"),
                    () -> assertTrue(directory.rules().isDeleted("trial"), "that of a tenant from after the copies"),
                    () -> assertEquals(1, directory.rules().of("late").holds().size(), "the hold"));
        }
    }

    @Test
    void soIsADeletionBetweenAPutBackOfOlderCopiesAndOneOfNewer() throws Exception {
        try (var cluster = Vaults.archiving(dir, 1, Map.of())) {
            cluster.ok("tenant create acme");
            Executable older = copy(cluster);
            cluster.ok("tenant create unrelated");
            Executable newer = copy(cluster, "newer-", () -> {});
            assertDoesNotThrow(older);
            cluster.ok(PUT_BACK);
            cluster.ok("tenant delete acme --yes");
            Vaults.flush(cluster);
            assertDoesNotThrow(newer);

            cluster.ok(PUT_BACK);
            Directory directory = cluster.running(1).engine().directory();
            assertTrue(directory.rules().isDeleted("acme"));
            assertFalse(directory.tenant("unrelated").frozen());
        }
    }

    @Test
    void soAreRevocationsThatLeaveNoLastingAdmin() throws Exception {
        try (var cluster = Vaults.archiving(dir, 1, Map.of())) {
            Path personal = dir.resolve("personal.profile");
            cluster.ok("credential create --admin --expires 30d --out " + personal);
            Executable putBack = copy(cluster);
            Path first = Files.copy(cluster.profile, dir.resolve("first.profile"));
            Files.copy(personal, cluster.profile, StandardCopyOption.REPLACE_EXISTING);
            cluster.ok("credential create --admin");
            cluster.ok("credential revoke "
                    + HexFormat.of().toHexDigits(Provisioning.credentialId(Profile.load(first).key())));
            Vaults.flush(cluster);
            assertDoesNotThrow(putBack);

            cluster.ok(PUT_BACK);
            assertNull(cluster.running(1).engine().directory().unrevoked(Profile.load(first).key()));
        }
    }

    @Test
    void oneNodesWordDeletesNoTenant() throws Exception {
        try (var cluster = Vaults.archiving(dir, 1, Map.of())) {
            cluster.ok("tenant create acme");
            Vaults.flush(cluster);
            byte[] lie = new LaterOrders(List.of(new Change.DeleteTenant("acme")), List.of(), List.of(), "")
                    .write(new WireWriter()).toBytes();
            cluster.misreport(1, RecoveryArchiveOperations.ORDERS, _ -> lie);
            assertTrue(cluster.ok(PUT_BACK).err().contains("too few nodes"));
            assertFalse(cluster.running(1).engine().directory().rules().isDeleted("acme"));
        }
    }

    @Test
    void soAreErasures() throws Exception {
        try (var cluster = Vaults.archiving(dir, 1, Map.of())) {
            cluster.ok("tenant create acme");
            append(cluster, "user");
            append(cluster, "kept");
            Executable putBack = copy(cluster);
            cluster.ok("stream erase acme user --yes");
            assertDoesNotThrow(putBack);

            Path newest = Vaults.files(dir.resolve("vault")).stream()
                    .filter(file -> file.toString().contains("/certificates/0/")).sorted().findFirst().orElseThrow();
            byte[] sound = Files.readAllBytes(newest);
            Files.delete(newest);
            Files.write(newest, new byte[sound.length]);
            cluster.refused(PUT_BACK, "a later certificate of shard 0 fails its check");
            Files.delete(newest);
            cluster.refused(PUT_BACK, "stream user of acme");
            Files.write(newest, sound);

            WireWriter lie = new WireWriter().list(List.of(erasure(cluster, "kept")), Removal::write).string("");
            cluster.misreport(1, RecoveryArchiveOperations.ERASURES, _ -> lie.toBytes());
            assertTrue(cluster.ok(PUT_BACK).err().contains("Kept from the archive: 1 erasure in shard 0."));
            cluster.refused("read acme user", "erased");
            cluster.ok("read acme kept");
        }
    }

    @Test
    void andARestoreKeepsThoseThatFollowItsCut() throws Exception {
        Path vault = dir.resolve("vault");
        try (var cluster = new OperatedCluster(dir.resolve("old"), 1, 1, Map.of())) {
            cluster.ok("archive set " + vault);
            cluster.ok("tenant create acme");
            append(cluster, "user");
            append(cluster, "kept");
            Vaults.flush(cluster);
            List<Path> sound = Vaults.files(vault);
            append(cluster, "unlucky");
            Vaults.flush(cluster);
            Path bodies = Vaults.files(vault).stream()
                    .filter(file -> !sound.contains(file) && file.toString().matches(".*/shards/0/\\w+-1")).findFirst()
                    .orElseThrow();
            cluster.ok("stream erase acme user --yes");
            cluster.stop(1);
            Files.delete(bodies);
            assertTrue(cluster.ok(Vaults.restore(vault, dir.resolve("bundles"), 1) + " --cut-at-damage").err()
                    .contains("Kept from the archive: 1 erasure in shard 0."));
            // That era has archived nothing, and the keys that signed the erasure are retired in it.
            Path copy = dir.resolve("copy");
            Vaults.copy(vault, copy);
            assertTrue(cluster.ok(Vaults.restore(copy, dir.resolve("again"), 1)).err().contains("stream user of acme"));
        }
        try (var restored = Vaults.restored(dir.resolve("bundles"), 2)) {
            restored.ok("read acme kept");
            restored.refused("read acme user", "erased");
        }
    }

    /** A node needs about fifteen calls to the store for each purged shard, and the command waits only so long for a reply. */
    @Test
    void aNodeIsAskedForNoMoreSearchesThanItMakesAtOnce() throws Exception {
        int shards = RecoveryArchiveOperations.CALLS_AT_ONCE + 1;
        try (var cluster = new OperatedCluster(dir.resolve("one"), 1, shards, Map.of())) {
            cluster.ok("archive set " + dir.resolve("vault"));
            Vaults.flush(cluster);
            Queue<Integer> asked = new ConcurrentLinkedQueue<>();
            cluster.replace(1, RecoveryArchiveOperations.PURGES, honest -> (credential, call) -> {
                asked.add(WireReader.whole(call.body(), in -> in.list(shards, Shards::read)).size());
                return honest.call(credential, call);
            });
            cluster.ok(PUT_BACK + " --dry-run");
            assertEquals(shards - 1, Collections.max(asked));
        }
    }

    @Test
    void theKeptErasuresOutlastARestart() throws Exception {
        try (var cluster = Vaults.archiving(dir, 1, Map.of())) {
            cluster.ok("tenant create acme");
            append(cluster, "user");
            cluster.awaitAtRest();
            try (Admin admin = Admin.connect(cluster.profile)) {
                new RecoveryCalls(admin).halt(1, List.of(1, 2, 3), List.of(0));
                new RecoveryCalls(admin).requireErasures(List.of(1, 2, 3), 0,
                        List.of(KeptRemoval.erasure(erasure(cluster, "user"))));
            }
            cluster.stop(1, 2, 3);
            cluster.start(1, 2, 3);
            cluster.await("the file is gone", () -> Stream.of(cluster.bundle(1).resolve("data").toFile().list())
                    .noneMatch(name -> name.startsWith("required-erasures")));
            cluster.refused("read acme user", "erased");
        }
    }

    private static void append(OperatedCluster cluster, String stream) {
        assertEquals(0, cluster.run(cluster.profile, new byte[]{'7'}, "append acme " + stream).exit());
    }

    private static Removal erasure(OperatedCluster cluster, String stream) {
        return Removal.ofStream(cluster.running(1).engine().directory().tenant("acme").id(), "acme", stream, "someone");
    }

    @Test
    void theKeptOrdersOutlastARestart() throws Exception {
        try (var cluster = Vaults.archiving(dir, 1, Map.of())) {
            cluster.ok("tenant create acme");
            cluster.awaitAtRest();
            try (Admin admin = Admin.connect(cluster.profile)) {
                ClusterStatus status = admin.survey();
                new RecoveryCalls(admin).halt(1, List.of(1, 2, 3), List.of(Shards.DIRECTORY));
                List<Change> freeze = List.of(new Change.SetFrozen("acme", true));
                // A second run's must be the same orders, which are applied once.
                assertEquals(KeptProtections.handOver(admin, status, freeze, null),
                        KeptProtections.handOver(admin, status, freeze, null));
            }
            cluster.stop(1, 2, 3);
            cluster.start(1, 2, 3);
            cluster.await("it serves", () -> cluster.running(1).engine().isCurrent());
            assertTrue(cluster.running(1).engine().directory().tenant("acme").frozen());
        }
    }

    /** The old place is away during the move, and so has no sign of it, as after a move by an earlier release. */
    @Test
    void itIsRefusedAtAPlaceThatDoesNotShowTheMove() throws Exception {
        Path vault = dir.resolve("vault");
        Path next = dir.resolve("next");
        try (var cluster = Vaults.archiving(dir, 1, Map.of())) {
            cluster.ok("tenant create acme");
            Path away = dir.resolve("away");
            Executable putBack = copy(cluster, "copy-", () -> Files.move(away, vault));
            Vaults.copy(vault, next);
            Files.move(vault, away);
            assertTrue(cluster.ok("archive set " + next).err().contains("the old place has no sign of the move"));
            cluster.ok("hold add acme");
            Vaults.flush(cluster);
            assertDoesNotThrow(putBack);

            cluster.refused(PUT_BACK, "Make the old place a copy of the new one");
            Vaults.copy(next, vault);
            assertTrue(cluster.ok(PUT_BACK).err().contains("Kept from the archive"));
        }
    }

    @Test
    void anOldPlaceIsToldThoughTheNodesHaveRestartedMeanwhile() throws Exception {
        Path vault = dir.resolve("vault");
        Path next = dir.resolve("next");
        try (var cluster = Vaults.archiving(dir, 1, Map.of())) {
            cluster.ok("tenant create acme");
            append(cluster, "user");
            Vaults.flush(cluster);
            Vaults.copy(vault, next);
            Path away = Files.move(vault, dir.resolve("away"));
            cluster.ok("archive set " + next);
            Vaults.flush(cluster);
            cluster.stop(1, 2, 3);
            Files.move(away, vault);
            cluster.start(1, 2, 3);
            cluster.await("it has been told",
                    () -> cluster.run("archive verify " + vault).err().contains("has moved to " + next));
        }
    }

    @Test
    void anOldPlaceIsToldOnceItIsBackAndPassesOnceItIsACopy() throws Exception {
        Path vault = dir.resolve("vault");
        Path next = dir.resolve("next");
        try (var cluster = Vaults.archiving(dir, 1, Map.of())) {
            Executable putBack = copy(cluster);
            // So the move is repeated at a lower version than it had.
            for (int tenant = 0; tenant < 8; tenant++) {
                cluster.ok("tenant create lost-" + tenant);
            }
            Vaults.flush(cluster);
            Vaults.copy(vault, next);
            Path away = Files.move(vault, dir.resolve("away"));
            cluster.ok("archive set " + next);
            Vaults.flush(cluster);
            Files.move(away, vault);
            cluster.await("both places have been told",
                    () -> cluster.run("archive verify " + vault).err().contains("has moved to " + next)
                            && hasArrival(next));
            Vaults.copy(vault, next);
            assertDoesNotThrow(putBack);

            cluster.refused(PUT_BACK, "has moved to " + next);
            Vaults.copy(next, vault);
            cluster.ok(PUT_BACK);
            // The move was given up, so its note stands in nobody's way.
            cluster.ok(PUT_BACK + " --dry-run");

            Path again = dir.resolve("again");
            Vaults.copy(vault, again);
            moveAndAwaitFarewell(cluster, vault, again);
        }
    }

    @Test
    void aCopyOfAPlaceThatWasLeftInItsTurnIsRefusedToo() throws Exception {
        Path vault = dir.resolve("vault");
        Path next = dir.resolve("next");
        Path last = dir.resolve("last");
        try (var cluster = Vaults.archiving(dir, 1, Map.of())) {
            cluster.ok("tenant create acme");
            append(cluster, "user");
            Executable putBack = copy(cluster);
            cluster.ok("stream erase acme user --yes");
            cluster.ok("hold add acme");
            Vaults.copy(vault, next);
            moveAndAwaitFarewell(cluster, vault, next);
            Vaults.flush(cluster);
            Vaults.copy(next, last);
            moveAndAwaitFarewell(cluster, next, last);
            assertDoesNotThrow(putBack);
            Vaults.copy(next, vault);
            cluster.refused(PUT_BACK, "has moved to " + last);

            assertTrue(cluster.ok(PUT_BACK + " --without-archive").err().contains("Repeat `hawser archive set`"));
            assertEquals(1, cluster.running(1).engine().directory().rules().of("acme").holds().size());
            cluster.refused("read acme user", "erased");
        }
    }

    private static boolean hasArrival(Path place) throws IOException {
        try (Stream<Path> clusters = Files.list(place)) {
            return clusters.map(each -> each.resolve("eras/" + "0".repeat(16) + "/arrived").toFile().list())
                    .filter(Objects::nonNull).flatMap(Stream::of).anyMatch(name -> name.startsWith("order-"));
        }
    }

    private static void moveAndAwaitFarewell(OperatedCluster cluster, Path from, Path to) throws Exception {
        cluster.ok("archive set " + to);
        cluster.refused("archive verify " + from + " --history newest", "has moved to " + to);
    }

    @Test
    void soIsOneToBeforeThereWasAnArchive() throws Exception {
        try (var cluster = new OperatedCluster(dir.resolve("old"), 3, 1, Map.of())) {
            Executable putBack = copy(cluster);
            cluster.ok("archive set " + dir.resolve("vault"));
            assertDoesNotThrow(putBack);
            cluster.refused(PUT_BACK, "knows of none");
            assertTrue(cluster.ok(PUT_BACK + " --without-archive").err().contains("Repeat `hawser archive set`"));
        }
    }

    @Test
    void theArchiveKnowsOfNodesThatAnOlderRosterLacks() throws Exception {
        try (var cluster = Vaults.archiving(dir, 1, Map.of())) {
            Executable putBack = copy(cluster);
            Path roster = new AuthoritySecrets(cluster.profile)
                    .roster(cluster.running(1).engine().directory().cluster())
                    .path();
            byte[] older = Files.readAllBytes(roster);
            cluster.ok(
                    "node add --host 127.0.0.1 --zone z4 --port " + cluster.sparePort + " --out " + cluster.bundle(4));
            cluster.start(4);
            cluster.awaitAtRest();
            Vaults.flush(cluster);
            cluster.stop(4);
            Files.write(roster, older);
            assertDoesNotThrow(putBack);
            cluster.refused(PUT_BACK, "no answer from node 4");
        }
    }

    /** Copies the whole bundles. The result puts them back, and starts them. */
    private Executable copy(OperatedCluster cluster) throws Exception {
        return copy(cluster, "copy-", () -> {});
    }

    private Executable copy(OperatedCluster cluster, String name, Executable whileStopped) throws Exception {
        cluster.awaitAtRest();
        if (cluster.running(1).engine().directory().archive() != null) {
            Vaults.flush(cluster);
        }
        cluster.stop(1, 2, 3);
        for (int node = 1; node <= 3; node++) {
            assertEquals(0, new ProcessBuilder("cp", "-a", cluster.bundle(node).toString(),
                    dir.resolve(name + node).toString()).start().waitFor());
        }
        cluster.start(1, 2, 3);
        cluster.awaitAtRest();
        return () -> {
            cluster.stop(1, 2, 3);
            whileStopped.execute();
            for (int node = 1; node <= 3; node++) {
                Folders.delete(cluster.bundle(node));
                Files.move(dir.resolve(name + node), cluster.bundle(node));
            }
            cluster.start(1, 2, 3);
            cluster.await("all answer", () -> cluster.run("status --json").json().path("nodes").size() == 3
                    && !cluster.run(PUT_BACK + " --dry-run --without-archive --gone 4").err().contains("no answer"));
        };
    }
}
