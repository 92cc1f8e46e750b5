package dev.hawser.node.operations;

import dev.hawser.engine.Engine;
import dev.hawser.node.config.KeptRemovalsFile;
import dev.hawser.wire.MalformedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** The erasures and expiries that a recovery or a restore keeps. Their files stay until the shard has them, so that a restart loses none. */
record KeptErasureFiles(Engine engine, Path data) {
    /** Besides any earlier ones. Returns once they are durable. */
    void require(byte[] encoded) {
        KeptRemovalsFile some = KeptRemovalsFile.decode(encoded);
        try {
            keep(some, some.saveIn(data));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Before the node serves. */
    void resume(Path folder) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, KeptRemovalsFile.GLOB)) {
            for (Path file : files) {
                try {
                    keep(KeptRemovalsFile.decode(Files.readAllBytes(file)), file);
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
    private void keep(KeptRemovalsFile some, Path file) {
        var _ = engine.recover(steps -> steps.keepErasures(some.shard(), some.removals())).thenCompose(kept -> kept)
                .thenRunAsync(() -> {
                    var _ = file.toFile().delete();
                });
    }
}
