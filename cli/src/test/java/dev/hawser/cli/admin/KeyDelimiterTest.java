package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class KeyDelimiterTest {
    /** Twenty streams would not share a shard by chance. */
    private static final String ORDER = IntStream.range(0, 20)
            .mapToObj(line -> "{\"stream\": \"order-17/" + line + "\", \"events\": [{\"id\": \"e\", \"data\": 1}]}")
            .collect(Collectors.joining(",", "{\"appends\": [", "]}"));

    @Test
    void aRestoreKeepsTheDelimiterAndAnAtomicAppendWithItsProofs(@TempDir Path dir) throws Exception {
        String first;
        try (OperatedCluster cluster = new OperatedCluster(dir.resolve("first"), 1, 3, Map.of())) {
            cluster.ok("archive set " + dir.resolve("vault"));
            assertTrue(
                    cluster.run("tenant create shop --key-delimiter ::").err().contains("one visible ASCII character"));
            cluster.ok("tenant create shop --shards 3 --key-delimiter /");
            first = postOrder(cluster);
            assertTrue(first.contains("\"duplicate\":false"), first);

            cluster.ok("archive flush --timeout 60");
            cluster.stop(1);
            cluster.ok("cluster restore --accept-loss --archive " + dir.resolve("vault") + " --inventory "
                    + Vaults.inventory(dir, 1) + " --set memory=32MiB --out " + dir.resolve("second"));
        }
        try (OperatedCluster restored = new OperatedCluster(dir.resolve("second"), 1, 0)) {
            restored.start(2);
            restored.awaitAtRest();
            assertTrue(restored.ok("tenant list").out().contains("key delimiter /"));
            assertEquals(first.replace("\"duplicate\":false", "\"duplicate\":true"), postOrder(restored));

            restored.ok("export shop --out " + dir.resolve("export"));
            restored.ok("receipt shop order-17/9 --id e --out " + dir.resolve("receipt"));
            for (String proof : List.of("export", "receipt")) {
                assertTrue(Files.readString(dir.resolve(proof), StandardCharsets.ISO_8859_1)
                        .contains("hawser-" + proof + "-4"));
                assertTrue(restored.ok("verify --events " + dir.resolve(proof)).out().contains("\"order-17/9\""));
            }
        }
    }

    private static String postOrder(OperatedCluster cluster) {
        return cluster.run(cluster.profile, ORDER.getBytes(StandardCharsets.UTF_8), "atomic shop --json").out();
    }
}
