package dev.hawser.cli.admin;

import static dev.hawser.cli.admin.Vaults.append;
import static dev.hawser.cli.admin.Vaults.flush;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** What the commands say of a node that has the last sound copy of an archived event. */
@ExtendWith(ShortWaits.class)
@Timeout(300)
class LastKeeperTest {
    @TempDir
    Path dir;

    @Test
    void itIsNeitherDrainedNorRemovedUntilItHasWrittenTheVolumeAgain() throws Exception {
        Path vault = dir.resolve("vault");
        try (var cluster = new OperatedCluster(dir.resolve("old"), 4, 1, Map.of("local-retention", "1MiB"))) {
            Path settings = cluster.bundle(4).resolve("node.conf");
            Files.writeString(settings, Files.readString(settings).replace("1MiB", "1GiB"));
            restart(cluster, 4);
            cluster.ok("archive set " + vault);
            cluster.ok("tenant create acme");
            append(cluster, '1');
            flush(cluster);
            Path volume = Vaults.files(vault).stream().filter(file -> file.toString().matches(".*/shards/0/\\w{16}-1"))
                    .findFirst().orElseThrow();
            assertEquals("", cluster.ok("node safe-to-stop 4").err());
            cluster.await("the others trim", () -> {
                append(cluster, new byte[500_000]);
                flush(cluster);
                return Stream.of(1, 2, 3)
                        .allMatch(node -> cluster.running(node).engine().store().trims().trimmed(0) > 10);
            });
            byte[] bytes = Files.readAllBytes(volume);
            bytes[bytes.length / 2] ^= 1;
            Files.write(volume, bytes);
            String why = "only node 4 and the archive are known to keep some events of shard 0";
            cluster.refused("node remove 4", why);
            cluster.refused("node remove 4 --gone", "node 4 is running");
            assertTrue(cluster.ok("node safe-to-stop 4").err().contains(why));
            cluster.ok("node drain 4 --no-wait");
            cluster.awaitSaying("Draining until it has read back");
            cluster.await("the drain gives up", () -> cluster.run("node drain 4 --timeout 1").err().contains(why));
            assertEquals("draining", cluster.node(4).get("state").asText());
            cluster.refused("node remove 4", why);
            cluster.stop(4);
            cluster.awaitSaying("Drained and down");
            assertEquals("draining", cluster.node(4).get("state").asText());
            cluster.refused("node remove 4", "node 4 does not answer, and may keep the last copies");
            cluster.refused("node drain 4", "node 4 does not answer, and may keep the last copies");
            cluster.start(4);
            cluster.awaitSaying(volume.getFileName().toString());

            Files.delete(volume);
            cluster.ok("node drain 4");
            assertEquals("drained", cluster.node(4).get("state").asText());
            cluster.ok("node remove 4");
            assertEquals("1", cluster.ok("read acme s --limit 1 --raw").out());
            cluster.ok("archive verify");
        }
    }

    private static void restart(OperatedCluster cluster, int node) throws Exception {
        cluster.stop(node);
        cluster.start(node);
        cluster.awaitAtRest();
    }
}
