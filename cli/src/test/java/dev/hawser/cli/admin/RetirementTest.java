package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.admin.AdminClient;
import dev.hawser.admin.DirectoryMark;
import dev.hawser.admin.DirectoryView;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Lease;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.Profile;
import dev.hawser.client.files.TrustRootFile;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.wire.WireWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** When the commands that retire keys and credentials say that they are done. */
class RetirementTest {
    @TempDir
    Path dir;

    @Test
    void aRemovalIsCompleteOnlyWhenNoMajorityIsUnawareAndTheLeasesHaveRunOut() throws Exception {
        try (var cluster = new OperatedCluster(dir, 6, 2, Map.of())) {
            List<Integer> founders = cluster.running(1).engine().directory().genesis().voters(Shards.DIRECTORY);
            int removed = founders.get(4);
            int revoked = founders.get(3);
            int unaware = founders.get(2);
            JsonNode ordered = cluster.ok("node remove --no-wait --json " + removed).json();
            assertFalse(ordered.get("finished").asBoolean());
            assertTrue(cluster.ok("node remove --no-wait " + removed).out().contains("not yet complete"));
            long began = System.nanoTime();
            assertTrue(cluster.ok("node remove --json " + removed).json().get("finished").asBoolean());
            assertTrue(Duration.ofNanos(System.nanoTime() - began).toMillis() >= Lease.OUTLAST_MILLIS);

            Path out = dir.resolve("handed/out");
            cluster.ok("trust export --out " + out);
            for (Path folder : List.of(dir, out)) {
                assertEquals(List.of(removed),
                        TrustRootFile.load(folder.resolve("trust.root")).retirements().removedNodes());
                assertTrue(Files.readString(folder.resolve("crl.pem")).startsWith("-----BEGIN X509 CRL"));
            }
            assertEquals(List.of(removed), Profile.load(cluster.profile).retirements().removedNodes());

            cluster.awaitAtRest();
            // With the other two, it would be a majority of the founding generation.
            cluster.misreport(unaware, "directory-mark", _ -> {
                WireWriter old = new WireWriter();
                DirectoryMark
                        .of(unaware,
                                new DirectoryView(0, 0,
                                        cluster.running(unaware).engine().directory().genesis().topology()))
                        .write(old);
                return old.toBytes();
            });
            cluster.refused("keys revoke --node " + revoked, "because node " + unaware + " did not confirm");
        }
    }

    @Test
    @ExtendWith(ShortWaits.class)
    void aRotationWaitsForASilentMemberOnceEarlierKeysMakeAMajorityWithIt() throws Exception {
        try (var cluster = new OperatedCluster(dir, 5, 1, Map.of())) {
            cluster.stop(5);
            cluster.ok("keys rotate --node 1");
            cluster.refused("keys rotate --node 2", "because node 5 did not confirm");
            cluster.start(5);
            cluster.ok("keys rotate --node 2");
        }
    }

    @Test
    @ExtendWith(ShortWaits.class)
    void aNodeWithAnotherHistoryHasNotHeardHoweverLongItIs() throws Exception {
        try (var cluster = new OperatedCluster(dir, 5, 1, Map.of())) {
            cluster.ok("keys rotate --node 1");
            // To node 5, each true position is now as it would be to a false copy.
            cluster.replace(5, AdminClient.MARK, honest -> (credential, call) -> {
                byte[] body = call.body();
                if (body.length > Hash.BYTES) {
                    body[body.length - 1] ^= 1;
                }
                return honest.call(credential, call);
            });
            cluster.refused("keys rotate --node 2", "because node 5 did not confirm");
        }
    }

    @Test
    @ExtendWith(ShortWaits.class)
    void aNodeThatAPowerLossCouldMakeForgetHasNotHeard() throws Exception {
        try (var cluster = new OperatedCluster(dir, 5, 1, Map.of())) {
            cluster.ok("keys rotate --node 1");
            var disk = cluster.running(5).engine().failureDetector();
            // Node 5 answers as it would with none of its copy synced. A real sync may come between, so it tries again.
            cluster.replace(5, AdminClient.MARK, honest -> (credential, call) -> {
                Reply reply;
                do {
                    disk.directorySynced(0);
                    reply = honest.call(credential, call);
                } while (disk.hasSyncedDirectory(5, 1));
                return reply;
            });
            cluster.refused("keys rotate --node 2", "because node 5 did not confirm");
        }
    }

    /** Node 5 answers the operator, but has not heard. One key could feed it a tail with which it would be elected. */
    @Test
    @ExtendWith(ShortWaits.class)
    void aRevocationWaitsForTheLogsOfShardsWithAMemberThatHasNotHeard() throws Exception {
        try (var cluster = new OperatedCluster(dir, 5, 1, Map.of())) {
            Map<Integer, byte[]> firstReports = new ConcurrentHashMap<>();
            IntStream.rangeClosed(1, 5).forEach(node -> cluster.misreport(node, AdminClient.STATUS,
                    report -> firstReports.computeIfAbsent(node, _ -> report)));
            cluster.status();
            cluster.replace(5, AdminClient.MARK,
                    _ -> (_, _) -> Reply.Failure.of(ErrorCode.BEHIND, "it has not heard"));
            cluster.refused("keys revoke --node 1", "because node 5 did not confirm");
        }
    }

    @Test
    @ExtendWith(ShortWaits.class)
    void aClusterThatIsRestoredFromBeforeARotationServesWithoutItsPinsAndWithTheOldProfile() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            int[] all = {1, 2, 3};
            cluster.ok("tenant create acme");
            assertEquals(0, cluster.run(cluster.profile, new byte[]{'7'}, "append acme account").exit());
            cluster.stop(all);
            for (int node : all) {
                assertEquals(0, new ProcessBuilder("cp", "-a", "data", "backup")
                        .directory(cluster.bundle(node).toFile()).start().waitFor());
            }
            String profile = Files.readString(cluster.profile);
            cluster.start(all);
            cluster.awaitAtRest();
            cluster.ok("keys rotate --node 1");
            cluster.ok("keys rotate --node 1");
            cluster.stop(all);
            for (int node : all) {
                cluster.emptyDisk(node);
                Files.move(cluster.bundle(node).resolve("backup"), cluster.bundle(node).resolve("data"));
                Path trust = cluster.bundle(node).resolve("keys/trust");
                assertTrue(Files.readString(trust).contains("directory-position"));
                Files.writeString(trust, Files.readString(trust).replaceAll("directory-position.*\n", ""));
            }
            Files.writeString(cluster.profile, profile);
            cluster.start(all);
            cluster.await("it serves", () -> cluster.run("read acme account --raw").out().equals("7"));
            cluster.ok("tenant create globex");
        }
    }

    @Test
    void aRemovalIsNoOlderForItsSignersSlowClock() throws Exception {
        try (var cluster = new OperatedCluster(dir, 5, 1, Map.of()); Admin admin = Admin.connect(cluster.profile)) {
            String key = cluster.ok("tenant create acme --json").json().get("key").asText();
            cluster.stop(5);
            admin.carryOut(new SignedCommand(Admin.newOrderId(), "ada",
                    System.currentTimeMillis() - Duration.ofMinutes(5).toMillis(),
                    List.of(Change.RemoveNode.byForce(5))));
            assertEquals("[5]",
                    cluster.ok("credential revoke --no-wait --json " + key).json().get("may_honour").toString());
        }
    }

    @Test
    @ExtendWith(ShortWaits.class)
    void aCredentialsRevocationNamesEveryNodeThatMayHonourIt() throws Exception {
        try (var cluster = new OperatedCluster(dir, 5, 2, Map.of())) {
            String key = cluster.ok("tenant create acme --json").json().get("key").asText();
            String service = cluster.ok("credential create --all-tenants --json").json().get("id").asText();
            String monitor = cluster.ok("credential create --monitor --json").json().get("id").asText();
            cluster.stop(4, 5);
            cluster.ok("node remove 5 --no-wait");

            JsonNode atOnce = cluster.ok("credential revoke --no-wait --json " + key).json();
            assertEquals("[4,5]", atOnce.get("may_honour").toString());
            JsonNode waited = cluster.ok("credential revoke --json " + key).json();
            assertEquals("[4]", waited.get("unconfirmed").toString());
            assertEquals("[]", waited.get("may_honour").toString());
            cluster.ok("credential revoke " + service);

            assertEquals("[]", cluster.ok("credential revoke --json " + monitor).json().get("may_honour").toString());
            cluster.start(4);

            // With no peer it is never current, and its base has every tenant's name.
            cluster.stop(1, 2, 3, 4);
            cluster.start(1);
            CompletableFuture<Reply> reply = new CompletableFuture<>();
            cluster.running(1).handle(
                    new Request.Call(Profile.load(cluster.profile).key(), AdminClient.DIRECTORY_BASE, new byte[]{0}),
                    reply::complete);
            assertEquals(ErrorCode.UNAVAILABLE, assertInstanceOf(Reply.Failure.class, reply.get()).code());
        }
    }
}
