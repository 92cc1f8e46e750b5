package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.pki.AuthorityFile;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.Profile;
import dev.hawser.testkit.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** A node cannot tell whether it has missed a revocation, or the others are down. */
@ExtendWith(ShortWaits.class)
class OutOfTouchTest {
    @TempDir
    Path dir;

    @Test
    void aNodeThatMissedARevocationGivesTheKeyNothingAndTheAuthoritysHolderMendsTheOutage() throws Exception {
        Path leaver = dir.resolve("leaver.profile");
        Path monitor = dir.resolve("monitor.profile");
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            cluster.ok("credential create --admin --out " + leaver);
            cluster.ok("credential create --monitor --out " + monitor);
            String key = Profile.load(leaver).key();
            cluster.stop(3);
            assertEquals("[]", cluster.ok("credential revoke --json " + key).json().get("may_honour").toString());

            cluster.stop(1, 2);
            cluster.start(3);
            assertRefused(cluster, leaver);
            for (String operation : List.of(AdminClient.STATUS, AdminClient.DIRECTORY, AdminClient.NEXT_KEYS,
                    AdminClient.PEER_HINTS)) {
                CompletableFuture<Reply> reply = new CompletableFuture<>();
                cluster.running(3).handle(new Request.Call(key, operation, new byte[0]), reply::complete);
                assertEquals(ErrorCode.UNAVAILABLE, assertInstanceOf(Reply.Failure.class, reply.get()).code());
            }
            // To this node a key in force looks the same, so nothing that keeps the revocation can mend this.
            OperatedCluster.Ran watched = cluster.run(monitor, new byte[0], "status");
            KnownBug.shows("cut off from a majority", () -> assertEquals(0, watched.exit(), watched::err));
            assertEquals("catching_up", cluster.node(3).get("state").asText());

            // A majority that takes no writes still knows of every revocation.
            cluster.start(1);
            cluster.await("a monitor is told of the outage",
                    () -> cluster.run(monitor, new byte[0], "status").out().contains("node vouch"));
            cluster.ok("node vouch 1 3");
            cluster.awaitSaying("degraded");
        }
    }

    @Test
    void aRetiredAuthorityVouchesForNoKey() throws Exception {
        Path leaver = dir.resolve("leaver.profile");
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            cluster.ok("credential create --admin --out " + leaver);
            Files.copy(AuthorityFile.beside(cluster.profile), AuthorityFile.beside(leaver));
            cluster.ok("keys rotate --authority");
            cluster.stop(1, 2, 3);
            cluster.start(3);
            assertRefused(cluster, leaver);
            cluster.ok("status");
        }
    }

    @Test
    void theAuthoritysHolderIsKnownWithAnOlderProfileAndBesideAnUnpublishedSecret() throws Exception {
        Path older = dir.resolve("older.profile");
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            Files.copy(cluster.profile, older);
            cluster.ok("keys rotate --authority");
            Files.copy(AuthorityFile.beside(cluster.profile), AuthorityFile.beside(older));
            cluster.stop(1, 2, 3);
            cluster.start(3);
            assertEquals(0, cluster.run(older, new byte[0], "status").exit());
            new AuthoritySecrets(older).update(held -> List.of(held.getLast(), held.getLast().next()));
            OperatedCluster.Ran status = cluster.run(older, new byte[0], "status");
            assertEquals(0, status.exit(), status::toString);
        }
    }

    private static void assertRefused(OperatedCluster cluster, Path profile) {
        OperatedCluster.Ran status = cluster.run(profile, new byte[0], "status");
        assertTrue(status.exit() == 1 && status.out().isEmpty() && status.err().contains("cut off from a majority"),
                status::toString);
    }
}
