package dev.hawser.client.files;

import dev.hawser.files.Syncs;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** Writes files that only their owner can read, so that a crash leaves the old content or the new. */
public final class PrivateFiles {
    private static final String TEMPORARY = ".writing-";

    private PrivateFiles() {}

    public static void replace(Path path, String text) throws IOException {
        replace(path, text.getBytes(StandardCharsets.UTF_8));
    }

    public static void replace(Path path, byte[] content) throws IOException {
        Path folder = Objects.requireNonNull(path.toAbsolutePath().getParent());
        // A temporary file is created with mode 0600.
        Path temporary = Files.createTempFile(folder, TEMPORARY, "");
        try {
            Files.write(temporary, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
            Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporary);
        }
        Syncs.sync(folder);
    }

    /** Deletes what writes in this folder have left that a crash cut short. */
    public static void deleteLeftovers(Path folder) throws IOException {
        try (DirectoryStream<Path> leftovers = Files.newDirectoryStream(folder, TEMPORARY + "*")) {
            for (Path each : leftovers) {
                delete(each);
            }
        }
    }

    public static void delete(Path path) throws IOException {
        if (Files.deleteIfExists(path)) {
            Syncs.sync(Objects.requireNonNull(path.toAbsolutePath().getParent()));
        }
    }
}
