package dev.hawser.storage.disk;

import dev.hawser.files.OwnerOnly;
import dev.hawser.files.Syncs;
import java.io.IOException;
import java.io.SyncFailedException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A real folder, locked against other processes for as long as it is open. */
public final class FileDisk implements Disk {
    private static final int BLOCK_BYTES = 4096;
    /** Three of the smallest reserves, two of the smallest segments, and indexes. */
    private static final long LEAST_DISK_BYTES = 48 << 20;

    private final Path folder;
    private final FolderLock lock;
    private final FileStore volume;
    private final boolean hasDirectIo;
    private final LongConsumer syncNanos;
    private final PartReader parts;
    private final HugePages hugePages = new HugePages();

    private FileDisk(Path folder, FolderLock lock, LongConsumer syncNanos) throws IOException {
        this.syncNanos = syncNanos;
        this.folder = folder;
        this.lock = lock;
        this.parts = new PartReader(folder);
        this.volume = Files.getFileStore(folder);
        this.hasDirectIo = BLOCK_BYTES % volume.getBlockSize() == 0 && lock.supportsDirectIo();
    }

    /** Opens a folder for a node, creating it if it is missing. */
    public static FileDisk open(Path folder) throws IOException {
        return open(folder, _ -> {});
    }

    /** The same, and tells {@code syncNanos} how long each sync of a file took. */
    public static FileDisk open(Path folder, LongConsumer syncNanos) throws IOException {
        Path path = folder.toAbsolutePath();
        if (!Files.isDirectory(path)) {
            if (Files.exists(path)) {
                throw new IOException("the data folder " + path + " is a file; move it away or choose another folder");
            }
            OwnerOnly.createFolders(path);
            Syncs.syncParents(path);
        }
        FileStore volume = Files.getFileStore(path);
        requireSize(path, volume.type(), volume.getTotalSpace());
        requireRoomToBegin(path, volume.getTotalSpace());
        Thread.ofPlatform().daemon().name("hawser-linker").start(Libc::link);
        return new FileDisk(path, FolderLock.exclusive(path), syncNanos);
    }

    /** A file system with no size, such as ramfs, would always seem full. */
    static void requireSize(Path folder, String type, long totalBytes) throws IOException {
        if (totalBytes == 0) {
            throw new IOException("the data folder " + folder + " is on " + type + ", which does not report its free"
                    + " space and so is not supported; use a disk's file system, or tmpfs for a trial");
        }
    }

    /** A smaller disk could stay full. A folder that is already in use must still open. */
    static void requireRoomToBegin(Path folder, long totalBytes) throws IOException {
        if (totalBytes < LEAST_DISK_BYTES) {
            try (Stream<Path> files = Files.list(folder)) {
                if (files.noneMatch(Files::isRegularFile)) {
                    throw new IOException("the data folder " + folder + " is on a disk of " + (totalBytes >> 20)
                            + " MiB; a node needs at least " + (LEAST_DISK_BYTES >> 20) + " MiB");
                }
            }
        }
    }

    /** Opens a stopped node's folder without creating anything in it. */
    public static FileDisk openForReading(Path folder) throws IOException {
        Path path = folder.toAbsolutePath();
        if (!Files.isDirectory(path)) {
            throw new IOException("there is no data folder at " + path);
        }
        return new FileDisk(path, FolderLock.shared(path), _ -> {});
    }

    @Override
    public int blockBytes() {
        return BLOCK_BYTES;
    }

    @Override
    public ByteBuffer allocate(int bytes) {
        if (bytes >= HugePages.PAGE_BYTES) {
            return hugePages.allocate(bytes);
        }
        return ByteBuffer.allocateDirect(bytes + BLOCK_BYTES).alignedSlice(BLOCK_BYTES).slice(0, bytes);
    }

    @Override
    public List<String> list() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        }
    }

    @Override
    public long size(String name) throws IOException {
        return Files.size(folder.resolve(name));
    }

    @Override
    public void read(String name, long offset, ByteBuffer into, Access access) throws IOException {
        try (FileChannel channel = channel(name, access, StandardOpenOption.READ)) {
            long at = offset;
            do {
                at += Math.max(0, read(name, channel, into, at));
            } while (into.hasRemaining() && at < channel.size());
        }
    }

    private int read(String name, FileChannel channel, ByteBuffer into, long at) throws IOException {
        try {
            return channel.read(into, at);
        } catch (IOException e) {
            throw channel.isOpen() ? new UnreadableException("cannot read " + folder.resolve(name) + ": " + e) : e;
        }
    }

    @Override
    public byte[] readPart(String name, long offset, byte[] into, int length) throws IOException {
        return parts.read(name, offset, into, length);
    }

    @Override
    public byte @Nullable [] readPartIfCached(String name, long offset, int length) {
        return parts.readIfCached(name, offset, length);
    }

    @Override
    public void readParts(String name, List<Part> wanted, byte[] into) throws IOException {
        if (!hasDirectIo || !ScatteredReader.read(folder.resolve(name), BLOCK_BYTES, wanted, into)) {
            Disk.super.readParts(name, wanted, into);
        }
    }

    private FileChannel channel(String name, Access access, OpenOption... options) throws IOException {
        Set<OpenOption> all = new HashSet<>(List.of(options));
        if (access == Access.DIRECT && hasDirectIo) {
            all.add(DirectIo.OPTION);
        }
        return OwnerOnly.open(folder.resolve(name), all.toArray(OpenOption[]::new));
    }

    @Override
    @SuppressWarnings("MustBeClosedChecker") // The mapping closes the arena.
    public Mapping map(String name) throws IOException {
        try (FileChannel channel = channel(name, Access.CACHED, StandardOpenOption.READ)) {
            Arena arena = Arena.ofShared();
            MemorySegment bytes = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            Libc.advise(bytes, Libc.ADVICE_RANDOM);
            return new Memory(bytes, arena);
        }
    }

    @Override
    @SuppressWarnings("MustBeClosedChecker") // The same.
    public Mapping memory(long bytes) {
        Arena arena = Arena.ofShared();
        return new Memory(Libc.allocateHuge(bytes, arena), arena);
    }

    private record Memory(MemorySegment bytes, Arena arena) implements Mapping {
        @Override
        public boolean isCached(long offset, long length) {
            return part(offset, length).isLoaded();
        }

        @Override
        public void fetch(long offset, long length) {
            part(offset, length).load();
        }

        private MemorySegment part(long offset, long length) {
            return bytes.asSlice(offset, Math.min(length, bytes.byteSize() - offset));
        }

        @Override
        public void close() {
            arena.close();
        }
    }

    @Override
    public Output open(String name, Access access) throws IOException {
        try {
            return new FileOutput(channel(name, access, StandardOpenOption.WRITE, StandardOpenOption.CREATE));
        } catch (IOException e) {
            throw classify(e);
        }
    }

    @Override
    public void rename(String from, String to) throws IOException {
        try {
            Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw classify(e);
        }
        parts.forget(to);
    }

    @Override
    public void delete(String name) throws IOException {
        Files.deleteIfExists(folder.resolve(name));
        parts.forget(name);
    }

    @Override
    public void syncFolder() throws IOException {
        try {
            Syncs.sync(folder);
        } catch (IOException e) {
            throw syncFailed(e);
        }
    }

    private SyncFailedException syncFailed(IOException cause) {
        return new SyncFailedException("a sync in " + folder + " failed: " + cause.getMessage());
    }

    @Override
    public long freeBytes() throws IOException {
        return volume.getUsableSpace();
    }

    /** The size of the file system that holds the folder. */
    public long totalBytes() throws IOException {
        return volume.getTotalSpace();
    }

    @Override
    public long secret() {
        return new SecureRandom().nextLong();
    }

    /** Any error counts on a disk with no room, since not every file system says that it is full. */
    private IOException classify(IOException failure) throws IOException {
        boolean full = SystemError.NO_SPACE.caused(failure) || SystemError.OVER_QUOTA.caused(failure)
                || freeBytes() < BLOCK_BYTES;
        return full ? new FullException(String.valueOf(failure.getMessage())) : failure;
    }

    @Override
    public void close() throws IOException {
        parts.close();
        lock.close();
    }

    @Override
    public String toString() {
        return folder.toString();
    }

    private final class FileOutput implements Output {
        private final FileChannel channel;

        FileOutput(FileChannel channel) {
            this.channel = channel;
        }

        @Override
        public void write(long offset, ByteBuffer... buffers) throws IOException {
            try {
                channel.position(offset);
                for (ByteBuffer buffer : buffers) {
                    while (buffer.hasRemaining()) {
                        channel.write(buffers);
                    }
                }
            } catch (IOException e) {
                throw classify(e);
            }
        }

        @Override
        public void resize(long bytes) throws IOException {
            if (bytes <= channel.size()) {
                channel.truncate(bytes);
            } else {
                int last = (int) Math.min(BLOCK_BYTES, bytes - channel.size());
                write(bytes - last, ByteBuffer.allocate(last));
            }
        }

        @Override
        public void sync() throws IOException {
            long began = System.nanoTime();
            try {
                channel.force(false);
            } catch (IOException e) {
                throw syncFailed(e);
            }
            syncNanos.accept(System.nanoTime() - began);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}
