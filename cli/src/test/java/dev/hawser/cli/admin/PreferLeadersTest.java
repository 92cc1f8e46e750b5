package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class PreferLeadersTest {
    @Test
    void leadersFollowThePreferenceWhichARestoreKeeps(@TempDir Path dir) throws Exception {
        try (OperatedCluster cluster = new OperatedCluster(dir.resolve("first"), 3, 3, Map.of())) {
            cluster.ok("archive set " + dir.resolve("vault"));
            cluster.refused("cluster prefer-leaders east", "the zones are zone-1 zone-2 zone-3");
            try (var _ = new Traffic(cluster)) {
                cluster.ok("cluster prefer-leaders zone-2 zone-3");
                cluster.awaitSaying("Leaders are preferred in zone-2 (leads 3), then zone-3 (leads 0).");
            }
            assertEquals("[\"zone-2\",\"zone-3\"]", cluster.status().get("prefer_leaders").toString());
            assertTrue(cluster.ok("audit").out().contains("prefer leaders in zone-2, then zone-3"));
            cluster.ok("archive flush --timeout 60");
            cluster.stop(1, 2, 3);
            cluster.ok("cluster restore --accept-loss --archive " + dir.resolve("vault") + " --inventory "
                    + Vaults.inventory(dir, 1) + " --set memory=32MiB --out " + dir.resolve("second"));
        }
        try (OperatedCluster restored = new OperatedCluster(dir.resolve("second"), 1, 0)) {
            restored.start(4);
            restored.awaitAtRest();
            restored.awaitSaying("Leaders are preferred in zone-2 (has no nodes)");
            restored.ok("cluster prefer-leaders");
            assertEquals("[]", restored.status().get("prefer_leaders").toString());
        }
    }
}
