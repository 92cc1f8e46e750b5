package dev.hawser.node.archive;

import dev.hawser.archive.store.StoreException;
import dev.hawser.client.files.PrivateFiles;
import dev.hawser.stores.S3Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The keys for an S3 server that the archive has left. A file keeps them through restarts, until the move has ended. Thread-safe. */
final class FormerCredentials {
    private final Path file;
    private final BooleanSupplier isMoving;
    private String written = "";

    FormerCredentials(Path file, BooleanSupplier isMoving) {
        this.file = file;
        this.isMoving = isMoving;
    }

    /** @param last those that this process last showed that server */
    Supplier<S3Keys> of(String endpoint, @Nullable S3Keys last) {
        String heading = "# " + endpoint.toLowerCase(Locale.ROOT);
        return last == null ? () -> read(heading) : () -> keep(heading, last);
    }

    private synchronized S3Keys keep(String heading, S3Keys keys) {
        String text = heading + "\n" + ArchiveCredentials.text(keys);
        try {
            if (!text.equals(written) && isMoving.getAsBoolean()) {
                PrivateFiles.replace(file, text);
                written = text;
            }
        } catch (IOException full) {
            // The next request tries again, and this one may make the file needless.
        }
        return keys;
    }

    /** The heading keeps an earlier move's keys from this server. */
    private synchronized S3Keys read(String heading) {
        try {
            if (Files.exists(file) && Files.readString(file).lines().limit(1).anyMatch(heading::equals)) {
                return ArchiveCredentials.read(file);
            }
        } catch (IOException e) {
            throw new StoreException(StoreException.Kind.DENIED, String.valueOf(e.getMessage()), e);
        }
        throw new StoreException(StoreException.Kind.DENIED,
                "this node has no credentials for the archive's old server:"
                        + " write them to " + file + ", below the line `" + heading + "`");
    }

    synchronized void forgetUnlessMoving() {
        try {
            if (!isMoving.getAsBoolean()) {
                written = "";
                PrivateFiles.delete(file);
            }
        } catch (IOException e) {
            // The next start tries again.
        }
    }
}
