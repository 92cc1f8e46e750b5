package dev.hawser.files;

import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Makes files and folders survive a power cut, whoever wrote them. */
public final class Syncs {
    private Syncs() {}

    /**
     * Syncs a file's content, or a folder's list of names. It drops this process's locks on the file.
     *
     * @throws SyncFailedException if the disk fails it, after which a second sync proves nothing
     */
    public static void sync(Path path) throws IOException {
        if (isPosix(path)) {
            try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
                force(channel, path);
            }
        }
    }

    private static void force(FileChannel channel, Path path) throws IOException {
        try {
            channel.force(true);
        } catch (IOException e) {
            throw channel.isOpen() ? new SyncFailedException("a sync of " + path + " failed: " + e.getMessage()) : e;
        }
    }

    /** Syncs the folders that lead to this path on its volume, except those that this user may not list. */
    public static void syncParents(Path path) throws IOException {
        Path real = path.toRealPath();
        Object volume = Files.getAttribute(real, "unix:dev");
        for (Path folder = real.getParent(); folder != null
                && Files.getAttribute(folder, "unix:dev").equals(volume); folder = folder.getParent()) {
            if (Files.isReadable(folder)) {
                sync(folder);
            }
        }
    }

    static boolean isPosix(Path path) {
        return path.getFileSystem().supportedFileAttributeViews().contains("posix");
    }
}
