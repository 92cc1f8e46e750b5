package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A drill's node has the id that production gives out next, so its data folder has the right label. */
class DrillsDisksTest {
    @Test
    void aNodeThatIsAddedRefusesADrillsDataFolder(@TempDir Path dir) throws Exception {
        try (OperatedCluster real = new OperatedCluster(dir.resolve("real"), 3, 1, Map.of())) {
            real.ok("archive set " + dir.resolve("vault"));
            real.ok("archive flush --timeout 60");
            Vaults.copy(dir.resolve("vault"), dir.resolve("copy"));
            real.ok("cluster restore --accept-loss --archive " + dir.resolve("copy") + " --inventory "
                    + Vaults.inventory(dir, 1) + " --set memory=32MiB --out " + dir.resolve("drill"));
            Path drilled;
            try (OperatedCluster drill = new OperatedCluster(dir.resolve("drill"), 1, 0)) {
                drill.start(4);
                drill.awaitAtRest();
                drilled = drill.bundle(4).resolve("data");
            }
            real.ok("node add --host 127.0.0.1 --zone z --port " + real.sparePort + " --out " + real.bundle(4));
            Path data = Files.move(drilled, real.bundle(4).resolve("data"));
            String message = assertThrows(IOException.class, () -> real.start(4)).getMessage();
            assertTrue(message.contains("data folder " + data) && message.contains("drill"), message);

            real.emptyDisk(4);
            real.start(4);
            real.awaitAtRest();
        }
    }
}
