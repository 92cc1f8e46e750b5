package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.pki.Authority;
import dev.hawser.api.KeyRank;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.client.Profile;
import dev.hawser.testkit.KnownBug;
import dev.hawser.transport.Trust;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(ShortWaits.class)
class RotationTest {
    @TempDir
    Path dir;

    private static List<Integer> epochs(OperatedCluster cluster) throws IOException {
        return cluster.status().get("nodes").valueStream().map(node -> node.get("key_epoch").asInt()).toList();
    }

    private static List<Authority> held(OperatedCluster cluster) {
        return new AuthoritySecrets(cluster.profile).read();
    }

    @Test
    void keysRotateAndAreRevokedUnderLoad() throws Exception {
        try (var cluster = new OperatedCluster(dir, 5, 8, Map.of()); var _ = new Traffic(cluster)) {
            // A node that fails to give its next keys is asked again.
            AtomicBoolean asked = new AtomicBoolean();
            cluster.misreport(3, "next-keys", keys -> asked.getAndSet(true) ? keys : new byte[0]);
            cluster.ok("keys rotate --all");
            cluster.ok("keys rotate --node 2");
            assertEquals(List.of(2, 3, 2, 2, 2), epochs(cluster));

            String fourth = cluster.running(1).engine().directory().topology().node(4).spec().client();
            cluster.ok("keys revoke --node 4");
            assertFalse(Profile.load(cluster.profile).seeds().contains(fourth));
            cluster.awaitSaying("hawser keys enrol --node 4");
            cluster.ok("keys enrol --node 4");
            assertTrue(Profile.load(cluster.profile).seeds().contains(fourth));
            cluster.awaitSaying("is healthy");
            assertTrue(cluster.ok("audit").out().contains(cluster.actor() + ": enrol node 4 with key 20"));
        }
    }

    @Test
    void aThiefWhoAnswersAtARevokedNodesAddressIsNotEnrolled() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            Path own = cluster.bundle(3).resolve("fingerprint");
            String ours = Files.readString(own);
            cluster.ok("keys revoke --node 3");
            // Any other process with the same files stands for the thief's.
            cluster.stop(3);
            cluster.start(3);
            String other = Files.readString(own);
            Files.writeString(own, ours);
            cluster.awaitSaying("hawser keys enrol --node 3");
            cluster.refused("keys enrol --node 3", "does not have the fingerprint");
            Files.delete(own);
            cluster.refused("keys enrol --node 3", "cannot show that node 3 is yours");
            Path saved = Files.writeString(dir.resolve("fingerprints.txt"), "3 0123");
            cluster.refused("keys enrol --node 3 --fingerprints " + saved, "64 hexadecimal digits");
            Files.writeString(saved, "\uFEFF" + ours.strip() + "\r\n\r\n" + other.strip() + " \r\n");
            cluster.ok("keys enrol --node 3 --fingerprints " + saved);
            cluster.awaitSaying("is healthy");
        }
    }

    @Test
    void anAuthorityRotationResumesWithTheSecretItSaved() throws Exception {
        try (var cluster = new OperatedCluster(dir, 5, 8, Map.of()); var _ = new Traffic(cluster)) {
            Path oldCopy = Files.copy(cluster.profile, dir.resolve("old.profile"));
            Files.copy(dir.resolve("admin.authority"), dir.resolve("old.authority"));
            // As a run leaves it that dies between saving the secret and sending the order.
            Authority next = held(cluster).getFirst().next();
            new AuthoritySecrets(cluster.profile).update(old -> List.of(old.getFirst(), next));

            cluster.stop(5);
            cluster.refused("keys rotate --authority", "Still on old keys: node 5");
            assertEquals(2, held(cluster).size());
            cluster.start(5);
            cluster.ok("keys rotate --authority");

            assertEquals(List.of(2, 2, 2, 2, 2), epochs(cluster));
            assertEquals(List.of(next.ca()), held(cluster).stream().map(Authority::ca).toList());
            assertTrue(cluster.run(oldCopy, new byte[0], "tenant create a").err().contains("has been retired"));
            cluster.ok("tenant create a");
        }
    }

    @Test
    void aNodeThatMissedTheEndOfItsAuthorityMayStillHonourAKey() throws Exception {
        try (var cluster = new OperatedCluster(dir, 5, 1, Map.of())) {
            String key = cluster.ok("tenant create acme --json").json().get("key").asText();
            cluster.stop(5);
            cluster.refused("keys rotate --authority", "Still on old keys: node 5");
            cluster.ok("keys revoke --authority");
            assertEquals("[5]",
                    cluster.ok("credential revoke --no-wait --json " + key).json().get("may_honour").toString());
        }
    }

    @Test
    void aNodeThatSleptThroughTwoAuthoritiesIsEnrolledAgain() throws Exception {
        try (var cluster = new OperatedCluster(dir, 5, 8, Map.of()); var _ = new Traffic(cluster)) {
            cluster.stop(5);
            for (int authority = 1; authority <= 2; authority++) {
                cluster.refused("keys rotate --authority", "Still on old keys: node 5");
                cluster.ok("keys revoke --authority");
                assertEquals(authority, cluster.status().get("authority_floor").asInt());
            }
            cluster.start(5);
            cluster.awaitSaying("hawser keys enrol --node 5");
            cluster.ok("keys enrol --node 5");
            cluster.stop(1);
            cluster.await("node 5 counts", () -> cluster.run("node safe-to-stop 2").exit() == 0);
        }
    }

    /** A certificate's chain is bounded, so none reaches the root that the node has. */
    @Test
    void aNodeThatSleptThroughSixteenAuthoritiesIsEnrolledAgain() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            cluster.stop(3);
            for (int authority = 1; authority <= Trust.MAX_CHAIN; authority++) {
                Lockout.carryOut(cluster.profile);
            }
            cluster.refused("keys rotate --authority", "Still on old keys: node 3");
            cluster.ok("keys revoke --authority");
            cluster.start(3);
            KnownBug.shows("BAD_CERTIFICATE", () -> cluster.ok("keys enrol --node 3"));
            cluster.ok("node remove 3");
        }
    }

    @Test
    void aRunThatEndsAfterTheNextRotationLeavesTheProfileWithTheNewAuthority() throws Exception {
        try (var cluster = new OperatedCluster(dir, 1, 1, Map.of()); Admin slow = Admin.connect(cluster.profile)) {
            FutureTask<Boolean> finish = new FutureTask<>(() -> {
                AuthorityChange.finish(slow, cluster.profile, true);
                return true;
            });
            // Within one process, a turn at any file keeps other threads from all.
            ProfileFile.inTurn(dir.resolve("other"), () -> assertDoesNotThrow(() -> {
                Thread waiting = Thread.ofPlatform().start(finish);
                cluster.await("it waits for its turn", () -> Stream.of(waiting.getStackTrace())
                        .anyMatch(frame -> frame.getMethodName().equals("inTurn")));
                return cluster.ok("keys rotate --authority");
            }));
            finish.get();
            assertEquals(List.of(held(cluster).getLast().ca()), Profile.load(cluster.profile).roots());
        }
    }

    @Test
    void theTrustFilesAreWrittenFromALookThatNoOtherCommandCanOvertake() throws Exception {
        try (var cluster = new OperatedCluster(dir, 1, 1, Map.of())) {
            AtomicBoolean inTurn = new AtomicBoolean();
            cluster.misreport(1, AdminClient.MARK, answer -> {
                try (FileChannel turn = FileChannel.open(dir.resolve(".admin.profile.lock"), StandardOpenOption.CREATE,
                        StandardOpenOption.WRITE)) {
                    turn.tryLock();
                } catch (OverlappingFileLockException _) {
                    inTurn.set(true);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                return answer;
            });
            cluster.ok("keys rotate --node 1");
            assertTrue(inTurn.get(), "it looks at the directory in its turn");
        }
    }

    @Test
    void noBundleIsMadeBesideTheAuthority() throws Exception {
        try (var cluster = new OperatedCluster(dir, 1, 1, Map.of())) {
            cluster.refused("node add --host 127.0.0.1 --zone z --port " + cluster.sparePort + " --out " + dir,
                    "which no node may have");
            assertEquals(1, cluster.status().get("nodes").size());
        }
    }

    @Test
    void aRotationThatRetiresNoAuthorityIsNoSuccess() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            cluster.stop(3);
            cluster.refused("keys rotate --authority --timeout 1", "Still on old keys");
            cluster.ok("node remove 3");
            cluster.awaitAtRest();
            cluster.refused("keys rotate --authority", "No new authority was made");
            assertEquals(2, cluster.ok("keys rotate --authority --json").json().get("authority").asInt());
        }
    }

    @Test
    void aRevocationReachesAKeyThatWasEnrolledWhileTheDirectoryTookNoOrder() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            cluster.ok("keys revoke --node 3");
            cluster.stop(1, 2);
            cluster.start(1);
            cluster.ok("keys enrol --node 3");
            long enrolled = cluster.running(3).keys().rank();
            cluster.stop(3);
            cluster.start(2);
            cluster.await("it is vouched for", () -> cluster.run("node vouch 1 2").exit() == 0);
            cluster.await("it is revoked", () -> cluster.run("keys revoke --node 3").exit() == 0);
            assertTrue(enrolled < cluster.running(1).engine().directory().keyFloor(3));
        }
    }

    @Test
    void aRevocationReachesTheKeyOfABundleThatNeverStarted() throws Exception {
        try (var cluster = new OperatedCluster(dir, 1, 1, Map.of())) {
            String add = "node add --host 127.0.0.1 --zone z --out ";
            cluster.ok(add + cluster.bundle(2) + " --port " + cluster.sparePort);
            cluster.start(2);
            cluster.ok("node drain 1");
            cluster.ok("node remove 1");
            cluster.ok("keys rotate --all");
            cluster.ok(add + cluster.bundle(3) + " --port " + Ports.freeBase(1));
            cluster.ok("keys revoke --node 3");
            cluster.start(3);
            assertTrue(cluster.running(3).keys().rank() > KeyRank.of(0, 1), "the bundle's key is not of epoch 1");
            assertTrue(cluster.running(3).keys().rank() < cluster.running(2).engine().directory().keyFloor(3));
        }
    }
}
