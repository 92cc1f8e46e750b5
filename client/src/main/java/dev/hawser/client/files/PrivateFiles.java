package dev.hawser.client.files;

import dev.hawser.files.Syncs;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Writes files that only their owner can read, so that a crash leaves the old content or the new. */
public final class PrivateFiles {
    private static final String TEMPORARY = ".writing-";
    /** A folder is listed once, since one command may write thousands of profiles there. */
    private static final Set<Path> SWEPT = ConcurrentHashMap.newKeySet();

    private PrivateFiles() {}

    public static void replace(Path path, String text) throws IOException {
        replace(path, text.getBytes(StandardCharsets.UTF_8));
    }

    public static void replace(Path path, byte[] content) throws IOException {
        Path folder = Objects.requireNonNull(path.toAbsolutePath().getParent());
        if (SWEPT.add(folder)) {
            deleteAbandoned(folder);
        }
        // A temporary file is created with mode 0600.
        Path temporary = Files.createTempFile(folder, TEMPORARY, "");
        try (FileChannel file = FileChannel.open(temporary, StandardOpenOption.WRITE, StandardOpenOption.SYNC)) {
            lockIfPossible(file);
            Channels.newOutputStream(file).write(content);
            Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporary);
        }
        Syncs.sync(folder);
    }

    /** Where nobody can take a lock, no file counts as abandoned. */
    private static void lockIfPossible(FileChannel file) {
        try {
            file.lock();
        } catch (IOException unsupported) {
            // Any other fault fails the write.
        }
    }

    /** What a killed writer left may hold a secret. A live one has its file locked from before the first byte. */
    private static void deleteAbandoned(Path folder) throws IOException {
        try (DirectoryStream<Path> temporaries = Files.newDirectoryStream(folder,
                each -> String.valueOf(each.getFileName()).matches("\\" + TEMPORARY + "\\d+"))) {
            for (Path each : temporaries) {
                try (FileChannel file = FileChannel.open(each, StandardOpenOption.READ, StandardOpenOption.WRITE,
                        LinkOption.NOFOLLOW_LINKS)) {
                    if (file.size() > 0 && file.tryLock() != null) {
                        Files.delete(each);
                    }
                } catch (IOException | OverlappingFileLockException notOurs) {
                    // It is another user's, or has just been renamed, or another thread is writing it.
                }
            }
        }
    }

    /** Deletes all that crashes have left in a folder to which nothing else is writing. */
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
