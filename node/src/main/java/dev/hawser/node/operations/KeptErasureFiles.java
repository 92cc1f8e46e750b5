package dev.hawser.node.operations;

import dev.hawser.client.files.PrivateFiles;
import dev.hawser.engine.Engine;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.log.KeptRemoval;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The erasures and expiries that a recovery keeps. They stay in the data folder until the shard has them, so that a restart loses none. */
record KeptErasureFiles(Engine engine, Path data) {
    private static final String PREFIX = "required-erasures-";

    private record Some(int shard, List<KeptRemoval> erasures) {
        static Some of(byte[] encoded) {
            Some some = WireReader.whole(encoded,
                    in -> new Some(Shards.read(in), in.list(Integer.MAX_VALUE, KeptRemoval::read)));
            WireReader.require(!some.erasures.isEmpty(), "there are no erasures");
            return some;
        }
    }

    /** Besides any earlier ones. Returns once they are durable. */
    void require(byte[] encoded) {
        Some some = Some.of(encoded);
        Path file = data.resolve(PREFIX + Sha256.of(new WireWriter().bytes(encoded)));
        try {
            PrivateFiles.replace(file, encoded);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        keep(some, file);
    }

    /** Before the node serves. */
    void resume() throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(data, PREFIX + "[0-9a-f]".repeat(64))) {
            for (Path file : files) {
                try {
                    keep(Some.of(Files.readAllBytes(file)), file);
                } catch (MalformedException e) {
                    throw new IOException(
                            file + " is damaged; copy it from another member of its shard, or delete it if"
                                    + " none has it any more",
                            e);
                }
            }
        }
    }

    /** A file that is left behind only makes the next start look again. */
    private void keep(Some some, Path file) {
        var _ = engine.recover(steps -> steps.keepErasures(some.shard, some.erasures)).thenCompose(kept -> kept)
                .thenRunAsync(() -> {
                    var _ = file.toFile().delete();
                });
    }
}
