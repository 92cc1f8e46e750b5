package dev.hawser.storage.disk;

import dev.hawser.files.OwnerOnly;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps two nodes, or a node and an offline scan, out of one folder. */
final class FolderLock implements Closeable {
    private static final String FILE = "lock";
    /** Closing any channel to a file drops the process's lock on it, so this process must not open one twice. */
    private static final Set<Path> HELD_HERE = ConcurrentHashMap.newKeySet();

    private final Path folder;
    private @Nullable FileChannel channel;
    private boolean directIo;
    private boolean held = true;

    private FolderLock(Path folder) throws IOException {
        this.folder = folder.toRealPath();
        if (!HELD_HERE.add(this.folder)) {
            throw inUse();
        }
    }

    static FolderLock exclusive(Path folder) throws IOException {
        return new FolderLock(folder).acquire(false);
    }

    static FolderLock shared(Path folder) throws IOException {
        FolderLock lock = new FolderLock(folder);
        return Files.exists(folder.resolve(FILE)) ? lock.acquire(true) : lock;
    }

    private FolderLock acquire(boolean shared) throws IOException {
        Path file = folder.resolve(FILE);
        try {
            channel = shared
                    ? FileChannel.open(file, StandardOpenOption.READ)
                    : OwnerOnly.open(file, StandardOpenOption.WRITE, StandardOpenOption.CREATE);
            directIo = DirectIo.worksOn(file);
            if (channel.tryLock(0, Long.MAX_VALUE, shared) == null) {
                throw inUse();
            }
            return this;
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    private IOException inUse() {
        return new IOException("the data folder " + folder + " is in use; stop the node that is using it, or give each"
                + " node a folder of its own");
    }

    /** Found by trying it on the lock file, before the lock was taken. */
    boolean supportsDirectIo() {
        return directIo;
    }

    @Override
    public synchronized void close() throws IOException {
        if (held) {
            held = false;
            if (channel != null) {
                channel.close();
            }
            HELD_HERE.remove(folder);
        }
    }
}
