package dev.hawser.cli.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.admin.AdminClient;
import dev.hawser.engine.Engine;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ArchiveStatusTest {
    @Test
    void aShardWithNoLeaderIsNotSaidToHaveNoLag(@TempDir Path dir) throws Exception {
        try (var cluster = new OperatedCluster(dir.resolve("cluster"), 3, 1, Map.of())) {
            cluster.ok("tenant create acme");
            cluster.ok("archive set " + dir.resolve("archive"));
            assertEquals(0, cluster.run(cluster.profile, new byte[]{'1'}, "append acme account").exit());
            cluster.await("the lag shows", () -> lag(cluster).asLong() > 0);

            cluster.stop(2, 3);
            cluster.await("the lag is unknown", () -> {
                JsonNode lag = lag(cluster);
                assertTrue(lag.isNull() || lag.asLong() > 0, "no lag");
                return lag.isNull();
            });
            cluster.awaitSaying("lag is not known");
        }
    }

    /** A restore would bring back a key whose revocation it lacks. */
    @Test
    void anOrderThatIsNotArchivedIsNotSaidToBeNoLag(@TempDir Path dir) throws Exception {
        try (var cluster = new OperatedCluster(dir.resolve("cluster"), 3, 1, Map.of())) {
            cluster.ok("archive set " + dir.resolve("archive"));
            cluster.ok("archive flush");
            cluster.awaitSaying("with no lag");

            Files.move(dir.resolve("archive"), dir.resolve("unmounted"));
            cluster.ok("tenant create late");
            assertTrue(lag(cluster).isNull());
            cluster.awaitSaying("lacks the directory's newest");

            Files.move(dir.resolve("unmounted"), dir.resolve("archive"));
            cluster.awaitSaying("with no lag");
        }
    }

    @Test
    void aMoveIsNotCompleteWhileALeaderUsesTheOldPlace(@TempDir Path dir) throws Exception {
        try (var cluster = new OperatedCluster(dir.resolve("cluster"), 3, 1, Map.of())) {
            cluster.ok("archive set " + dir.resolve("place-new"));
            cluster.ok("archive flush");
            for (int node = 1; node <= 3; node++) {
                Engine engine = cluster.running(node).engine();
                cluster.misreport(node, AdminClient.STATUS, report -> leadsShardZero(engine)
                        ? new String(report, ISO_8859_1).replace("place-new", "place-old").getBytes(ISO_8859_1)
                        : report);
            }
            cluster.refused("archive flush --timeout 2", "may still use another archive");
            cluster.refused("archive verify", "may still use another archive");
            assertTrue(lag(cluster).isNull());
        }
    }

    private static boolean leadsShardZero(Engine engine) {
        return engine.report().join().replicas().stream()
                .anyMatch(replica -> replica.shard() == 0 && replica.writable());
    }

    private static JsonNode lag(OperatedCluster cluster) throws Exception {
        return cluster.ok("archive status --json").json().get("lag_bytes");
    }
}
