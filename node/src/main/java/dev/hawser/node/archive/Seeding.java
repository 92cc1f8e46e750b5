package dev.hawser.node.archive;

import dev.hawser.client.files.PrivateFiles;
import dev.hawser.node.config.NodeConfig;
import dev.hawser.restore.Seed;
import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.disk.FileDisk;
import dev.hawser.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** A restored node's first start. */
public final class Seeding {
    private Seeding() {}

    /** Fills the data folder if the bundle has a seed, and then deletes that. */
    public static void plant(NodeConfig config, Consumer<String> log) throws IOException {
        Path file = config.bundle().seed();
        if (!Files.exists(file)) {
            return;
        }
        try {
            Seed seed = Seed.decode(config.cluster(), Files.readAllBytes(file));
            log.accept("restoring " + seed.replicas().size() + " replicas from " + seed.archive());
            FileDisk disk = FileDisk.open(config.data());
            seed.plant(disk, config.cluster(), config.node(),
                    StoreSettings.forMemoryAndDisk(config.memoryBytes() / 2, disk.totalBytes()));
        } catch (MalformedException e) {
            throw new IOException(file + " cannot be read: " + e.getMessage() + "; copy the bundle again", e);
        }
        PrivateFiles.delete(file);
    }
}
