package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.node.config.Bundle;
import dev.hawser.node.config.NodeConfig;
import dev.hawser.node.keys.KnownTrust;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A drill's node has the id that production gives out next, so its data folder has the right label. */
class DrillsDisksTest {
    /** After one order the new bundle's pin falls inside the delta that begins the drill's era, so the replay stops there. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aNodeThatIsAddedRefusesADrillsDataFolder(int orders, @TempDir Path dir) throws Exception {
        try (OperatedCluster real = new OperatedCluster(dir.resolve("real"), 3, 1, Map.of())) {
            restoreACopy(real, dir);
            Path drilled;
            try (OperatedCluster drill = new OperatedCluster(dir.resolve("drill"), 1, 0)) {
                drill.start(4);
                drill.awaitAtRest();
                drilled = drill.bundle(4).resolve("data");
            }
            for (int order = 0; order < orders; order++) {
                real.ok("tenant create t" + order);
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

    @Test
    void aNodeOfTheRestoreStartsThoughItsReplayStopsBeforeTheEra(@TempDir Path dir) throws Exception {
        try (OperatedCluster real = new OperatedCluster(dir.resolve("real"), 3, 1, Map.of())) {
            restoreACopy(real, dir);
        }
        try (OperatedCluster drill = new OperatedCluster(dir.resolve("drill"), 1, 0)) {
            drill.start(4);
            drill.awaitAtRest();
            drill.stop(4);
            Bundle bundle = new Bundle(drill.bundle(4));
            Hash cluster = NodeConfig.load(bundle.config()).cluster();
            KnownTrust.save(bundle.keys(), new KnownTrust(bundle.keys(), cluster).facts(),
                    new LogPosition(1, 1, cluster));
            assertDoesNotThrow(() -> drill.start(4));
        }
    }

    private static void restoreACopy(OperatedCluster real, Path dir) throws Exception {
        real.ok("archive set " + dir.resolve("vault"));
        real.ok("archive flush --timeout 60");
        Vaults.copy(dir.resolve("vault"), dir.resolve("copy"));
        real.ok("cluster restore --drill --archive " + dir.resolve("copy") + " --inventory "
                + Vaults.inventory(dir, 1) + " --set memory=32MiB --out " + dir.resolve("drill"));
    }
}
