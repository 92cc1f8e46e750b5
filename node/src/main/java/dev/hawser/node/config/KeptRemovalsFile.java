package dev.hawser.node.config;

import dev.hawser.client.files.PrivateFiles;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.log.KeptRemoval;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Some erasures and expiries that a shard must make again. A recovery puts them in the data folder, and a restore in the bundle. */
public record KeptRemovalsFile(int shard, List<KeptRemoval> removals) {
    static final String PREFIX = "required-erasures-";
    public static final String GLOB = PREFIX + "[0-9a-f]".repeat(64);

    public static KeptRemovalsFile decode(byte[] encoded) {
        KeptRemovalsFile file = WireReader.whole(encoded,
                in -> new KeptRemovalsFile(Shards.read(in), in.list(Integer.MAX_VALUE, KeptRemoval::read)));
        WireReader.require(!file.removals.isEmpty(), "there are no erasures");
        return file;
    }

    /** Returns once it is durable. */
    public Path saveIn(Path folder) throws IOException {
        byte[] encoded = Shards.write(shard, new WireWriter()).list(removals, KeptRemoval::write).toBytes();
        Path file = folder.resolve(PREFIX + Sha256.of(new WireWriter().bytes(encoded)));
        PrivateFiles.replace(file, encoded);
        return file;
    }
}
