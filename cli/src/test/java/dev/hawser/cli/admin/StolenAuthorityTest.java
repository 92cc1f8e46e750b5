package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.admin.AdminClient;
import dev.hawser.admin.pki.Authority;
import dev.hawser.admin.pki.AuthorityFile;
import dev.hawser.admin.pki.KeyRequest;
import dev.hawser.admin.pki.SecretKeys;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.cli.admin.OperatedCluster.Ran;
import dev.hawser.cli.support.Json;
import dev.hawser.client.Profile;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.transport.Trust;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(ShortWaits.class)
class StolenAuthorityTest {
    @TempDir
    Path dir;

    @Test
    void recoveryEndsAllThatTheThiefHasOrMade() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 2, Map.of())) {
            cluster.ok("tenant create acme");
            cluster.ok("credential create acme --out " + profile("early"));
            long lastOwn = lastOrder(cluster);
            Path thief = steal(cluster);

            ok(cluster, thief, "credential create --admin --out " + profile("second"));
            Files.copy(AuthorityFile.beside(thief), AuthorityFile.beside(profile("second")));
            String backDoor = ok(cluster, thief, "credential create --all-tenants --json --out " + profile("door"))
                    .json()
                    .get("id").asText();
            String ownLate = cluster.ok("credential create acme --json --out " + profile("late")).json().get("id")
                    .asText();
            ok(cluster, thief,
                    "node add --host 127.0.0.1 --zone x --port " + cluster.sparePort + " --out " + cluster.bundle(4));
            cluster.start(4);
            ok(cluster, thief, "shards rebalance");
            String watcher = ok(cluster, thief, "credential create --monitor --label wall --json").json().get("id")
                    .asText();
            ok(cluster, profile("second"), "credential revoke " + Profile.load(cluster.profile).key());
            cluster.refused("tenant list", "revoked");

            Ran first = cluster.run("keys recover");
            assertEquals(1, first.exit(), first::toString);
            assertTrue(first.out().contains("credential " + backDoor + " for all tenants")
                    && first.out().contains("node 4 at"), first::toString);
            assertTrue(first.out().contains("credential " + watcher + ", monitor, labelled wall"), first::toString);
            assertLockedOut(cluster, thief, profile("second"));
            assertEquals(1, topology(cluster).authorityFloor());

            JsonNode second = cluster.ok("keys recover --no-wait --json --after " + lastOwn + " --keep " + ownLate)
                    .json();
            assertEquals("[4]", second.get("removed").toString());
            assertEquals(topology(cluster).members().stream().map(node -> node.spec().client()).toList(),
                    second.get("directory").valueStream().map(JsonNode::asText).toList());
            assertTrue(second.get("review").toString().contains("place "), second::toString);
            assertLockedOut(cluster, profile("door"));
            assertTrue(topology(cluster).node(4).removed());
            ok(cluster, profile("early"), "read acme");
            ok(cluster, profile("late"), "read acme");
            cluster.ok("tenant create globex");
        }
    }

    @Test
    void anInterruptedRecoveryHasEndedTheThiefsOrdersAndANodeThatIsDownDoesNotHoldItUp() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            // The thief also has a successor that an interrupted rotation saved.
            new AuthoritySecrets(cluster.profile).update(held -> List.of(held.getFirst(), held.getFirst().next()));
            Path thief = steal(cluster);
            try (Admin admin = Admin.connect(thief)) {
                // No key can follow this one under the same authority.
                admin.order(List.of(new Change.IssueKey(admin.authority().issue(admin.cluster(), 2, KeyRank.MAX_EPOCH,
                        SecretKeys.generate().publicKeys(), List.of()))));
            }
            cluster.stop(3);

            Lockout.carryOut(cluster.profile);
            assertEquals(0, topology(cluster).authorityFloor());
            Ran refused = cluster.run(thief, new byte[0], "credential create --admin");
            assertTrue(refused.exit() == 1 && refused.err().contains("gives no more orders"), refused::toString);

            JsonNode result = cluster.ok("keys recover --no-wait --json").json();
            assertEquals("[3]", result.get("cut_off").toString());
            assertEquals(2, topology(cluster).authorityFloor());
            List<Authority> held = new AuthoritySecrets(cluster.profile).read();
            assertEquals(List.of(2), held.stream().map(Authority::epoch).toList());
            assertLockedOut(cluster, thief);
        }
    }

    @Test
    void aThiefWhoRotatedFirstIsReportedAndNothingIsCalledRecovered() throws Exception {
        try (var cluster = new OperatedCluster(dir, 1, 1, Map.of())) {
            Path thief = steal(cluster);
            AuthorityChange.begin(thief);
            cluster.refused("keys recover", "stop every node now");
            ok(cluster, thief, "keys rotate --authority");
            cluster.refused("keys recover --after 0", "stop every node now");
        }
    }

    @Test
    void aMovedNodeIsRemovedAndAnArchiveOrAnUnfreezeIsNamed() throws Exception {
        try (var cluster = new OperatedCluster(dir, 4, 1, Map.of())) {
            cluster.ok("tenant create acme");
            cluster.ok("tenant freeze acme");
            long lastOwn = lastOrder(cluster);
            Path thief = steal(cluster);
            // Node 4 still answers, as the thief's machine would, so a rotation would certify it.
            NodeSpec own = topology(cluster).node(4).spec();
            try (Admin admin = Admin.connect(thief)) {
                admin.order(
                        List.of(new Change.SetAddresses(List.of(new NodeSpec(4, own.zone(), own.peer(), own.client(),
                                own.http().replace("127.0.0.1", "127.0.0.2"))))));
            }
            ok(cluster, thief, "archive set " + dir.resolve("theirs"));
            ok(cluster, thief, "tenant unfreeze acme");
            cluster.awaitAtRest();

            Ran ran = cluster.run("keys recover --no-wait --json --after " + lastOwn);
            assertEquals(1, ran.exit(), ran::toString);
            assertEquals("[4]", ran.json().get("removed").toString());
            assertEquals("[]", ran.json().get("problems").toString());
            List<String> standing = ran.json().get("standing").findValuesAsText("what");
            assertTrue(standing.size() == 2 && standing.get(0).contains("theirs")
                    && standing.get(1).contains("acme was unfrozen"), standing::toString);

            // Members of the release before cannot search the orders, and the old keys must go all the same.
            String before = Profile.load(cluster.profile).key();
            refuseSearches(cluster, 1, 2, 3);
            cluster.refused("keys recover --no-wait --after " + lastOrder(cluster), "could not be searched");
            Profile.load(cluster.profile).withKey(before).save(profile("before"));
            assertLockedOut(cluster, thief, profile("before"));
        }
    }

    @Test
    void provisionersThatGoOnOrderingDoNotHoldARecoveryUp() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            cluster.ok("credential create --provisioner --out " + profile("signups"));
            long lastOwn = lastOrder(cluster);
            Path thief = steal(cluster);
            ok(cluster, thief, "credential create --provisioner --out " + profile("theirs"));
            // Each member's lists have grown since the one before was asked.
            String theirs = Profile.load(profile("theirs")).key();
            AtomicInteger signups = new AtomicInteger();
            Set<String> theirKeys = ConcurrentHashMap.newKeySet();
            List.of(1, 2, 3).forEach(node -> cluster.replace(node, AdminClient.CREDENTIALS,
                    honest -> (caller, call) -> {
                        if (caller.admin() && call.body()[0] == 0) {
                            ok(cluster, profile("signups"), "tenant create own" + signups.incrementAndGet());
                            if (cluster.running(node).engine().directory().unrevoked(theirs) != null) {
                                theirKeys.add(
                                        ok(cluster, profile("theirs"), "tenant create --json theirs" + signups.get())
                                                .json().get("key").asText());
                            }
                        }
                        return honest.call(caller, call);
                    }));

            cluster.ok("keys recover --no-wait --after " + lastOwn);
            assertLockedOut(cluster, thief);
            assertFalse(theirKeys.isEmpty());
            theirKeys.forEach(key -> assertNull(cluster.running(1).engine().directory().unrevoked(key)));
        }
    }

    @Test
    void aRecoveryAfterManyUnfinishedRunsKeepsTheProfileAndCertifiesNoKeyFromBefore() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            VerifyingKey copied;
            try (Admin admin = Admin.connect(cluster.profile)) {
                copied = KeyRequest.decode(admin.client().call(3, AdminClient.NEXT_KEYS, new byte[0])).keys().signing();
            }
            for (int runs = 0; runs < Trust.MAX_CHAIN; runs++) {
                Lockout.carryOut(cluster.profile);
            }
            cluster.ok("keys recover --no-wait --timeout 30");
            assertNotEquals(copied, cluster.running(3).keys().issued().keyCertificate().key());
        }
    }

    @Test
    void theNodesOfARestoreAreNamedAndStay() throws Exception {
        Path vault = dir.resolve("vault");
        Path bundles = dir.resolve("bundles");
        long lastOwn;
        try (var cluster = new OperatedCluster(dir.resolve("old"), 1, 1, Map.of())) {
            cluster.ok("archive set " + vault);
            lastOwn = lastOrder(cluster);
            cluster.ok("archive flush --timeout 60");
            cluster.stop(1);
            cluster.ok(Vaults.restore(vault, bundles, 3));
        }
        try (var restored = Vaults.restored(bundles, 2, 3, 4)) {
            Ran ran = restored.run("keys recover --no-wait --json --after " + lastOwn);
            assertEquals(3, topology(restored).members().size(), ran::toString);
            assertEquals(1, ran.exit(), ran::toString);
            assertTrue(ran.json().get("standing").toString().contains("a restore put node 4 at"), ran::toString);

            refuseSearches(restored, 2, 3, 4);
            restored.refused("keys recover --no-wait --keep 2 --after " + lastOwn, "could not be searched");
            assertEquals(3, topology(restored).members().size());
        }
    }

    private static void refuseSearches(OperatedCluster cluster, int... nodes) {
        IntStream.of(nodes).forEach(node -> cluster.replace(node, AdminClient.EXPOSURES,
                _ -> (_, _) -> Reply.Failure.of(ErrorCode.BAD_REQUEST, "this node has no such operation")));
    }

    private Path profile(String name) {
        return dir.resolve(name + ".profile");
    }

    private Path steal(OperatedCluster cluster) throws IOException {
        Path copy = Files.createDirectory(dir.resolve("thief")).resolve("admin.profile");
        Files.copy(AuthorityFile.beside(cluster.profile), AuthorityFile.beside(copy));
        return Files.copy(cluster.profile, copy);
    }

    private static long lastOrder(OperatedCluster cluster) throws IOException {
        return Json.MAPPER.readTree(cluster.ok("audit --json").out().lines().toList().getLast()).get("index").asLong();
    }

    private static Topology topology(OperatedCluster cluster) throws IOException {
        try (Admin admin = Admin.connect(cluster.profile)) {
            return admin.directory().topology();
        }
    }

    private static Ran ok(OperatedCluster cluster, Path as, String line) {
        Ran ran = cluster.run(as, new byte[0], line);
        assertEquals(0, ran.exit(), () -> line + ": " + ran);
        return ran;
    }

    private static void assertLockedOut(OperatedCluster cluster, Path... profiles) {
        for (Path profile : profiles) {
            Ran ran = cluster.run(profile, new byte[0], "read --all-tenants --json");
            assertTrue(ran.exit() == 1 && ran.err().contains("unauthenticated"), () -> profile + ": " + ran);
        }
    }
}
