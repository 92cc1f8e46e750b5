package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.admin.pki.Authority;
import dev.hawser.admin.pki.AuthorityFile;
import dev.hawser.admin.pki.SecretKeys;
import dev.hawser.api.KeyRank;
import dev.hawser.cli.admin.OperatedCluster.Ran;
import dev.hawser.cli.support.Json;
import dev.hawser.client.Profile;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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
