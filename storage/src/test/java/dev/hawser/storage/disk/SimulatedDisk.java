package dev.hawser.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A disk in memory whose faults follow from a seed. Each start of a node takes a new {@link #mount()}. A kill or a
 * power loss ends the mount, so that tasks left over from the dead store change nothing.
 *
 * <p>A single-threaded simulator stalls the disk by not running the store's writer tasks: a write and its sync are
 * separate tasks. {@link #stallSyncs} is for tests with real threads.
 */
public final class SimulatedDisk {
    /** One change to the folder's names: {@code removed} goes, and {@code added} names {@code file}. */
    private record NameChange(@Nullable String removed, @Nullable String added, SimulatedFile file) {
        void applyTo(Map<String, SimulatedFile> names) {
            if (removed != null) {
                names.remove(removed, file);
            }
            if (added != null) {
                names.put(added, file);
            }
        }
    }

    /** What can become of a sector. */
    public enum Harm {
        ZEROS, GARBAGE, UNREADABLE
    }

    private final SplittableRandom random;
    private final Map<String, SimulatedFile> files = new TreeMap<>();
    private final Map<String, SimulatedFile> syncedNames = new TreeMap<>();
    private final List<NameChange> unsyncedNames = new ArrayList<>();
    private long capacity = Long.MAX_VALUE;
    private int mostFiles = Integer.MAX_VALUE;
    private long changesLeft = Long.MAX_VALUE;
    private int mounts;
    private int lastMount;
    private boolean failNextSync;
    private boolean stalled;
    /** Of each mapped file's parts. The rest are never cached, not even after they have been read. */
    public int cachedPercent = 75;
    /** All that has been asked of it, besides mapped files. */
    public long bytesRead;

    public SimulatedDisk(long seed) {
        random = new SplittableRandom(seed);
    }

    public synchronized Disk mount() {
        kill();
        lastMount = mounts;
        return new SimulatedMount(this, mounts);
    }

    /** Whether the process that mounted it last is still alive. */
    public synchronized boolean isMounted() {
        return lastMount == mounts;
    }

    /** The process dies. What it wrote stays visible, and still unsynced. */
    public synchronized void kill() {
        mounts++;
        stallSyncs(false);
    }

    /** The process dies, and each unsynced sector and name is kept or lost. */
    public synchronized void powerLoss() {
        kill();
        for (NameChange change : unsyncedNames) {
            if (random.nextBoolean()) {
                change.applyTo(syncedNames);
            }
        }
        unsyncedNames.clear();
        files.clear();
        files.putAll(syncedNames);
        files.values().forEach(file -> file.loseUnsynced(random));
    }

    /** Lets this many more writes, syncs and name changes happen, and kills the process at the next. */
    public synchronized void killAfter(long changes) {
        changesLeft = changes;
    }

    /** The next sync of a file fails, and what it should have saved may be lost. */
    public synchronized void failNextSync() {
        failNextSync = true;
    }

    /** Cancels a {@link #killAfter} or {@link #failNextSync} that has not struck yet. */
    public synchronized void clearFaults() {
        changesLeft = Long.MAX_VALUE;
        failNextSync = false;
    }

    /** While stalled, a sync blocks its thread. */
    public synchronized void stallSyncs(boolean stall) {
        stalled = stall;
        notifyAll();
    }

    /** Setting it to {@link #usedBytes()} fills the disk, and {@link Long#MAX_VALUE} lifts the limit. */
    public synchronized void setCapacity(long bytes) {
        capacity = bytes;
    }

    /** As when the inodes run out. */
    public synchronized void setMostFiles(int most) {
        mostFiles = most;
    }

    public synchronized long usedBytes() {
        return files.values().stream().mapToLong(SimulatedFile::usedBytes).sum();
    }

    public synchronized List<String> names() {
        return List.copyOf(files.keySet());
    }

    public synchronized byte[] contents(String name) {
        return Arrays.copyOf(existing(name).bytes(), existing(name).size());
    }

    public synchronized void flipBit(String name, int offset, int bit) {
        existing(name).flipBit(offset, bit);
    }

    public synchronized void harm(String name, int sector, Harm harm) {
        SimulatedFile file = existing(name);
        for (int at = sector * Disk.SECTOR_BYTES; at < Math.min(file.size(), (sector + 1) * Disk.SECTOR_BYTES); at++) {
            file.bytes()[at] = harm == Harm.GARBAGE ? (byte) random.nextInt() : 0;
        }
        file.unreadable.set(sector, harm == Harm.UNREADABLE);
    }

    /** The file's size without the zeros at its end. */
    public synchronized int usedBytes(String name) {
        SimulatedFile file = existing(name);
        int used = file.size();
        while (used > 0 && file.bytes()[used - 1] == 0) {
            used--;
        }
        return used;
    }

    /** Flips one bit in the used part of a random file, and returns the file's name, or null if nothing changed. */
    public synchronized @Nullable String flipRandomBit() {
        if (files.isEmpty()) {
            return null;
        }
        String name = names().get(random.nextInt(files.size()));
        int used = usedBytes(name);
        if (used == 0) {
            return null;
        }
        flipBit(name, random.nextInt(used), random.nextInt(Byte.SIZE));
        return name;
    }

    public synchronized void truncate(String name, int size) {
        existing(name).resize(size);
        existing(name).sync();
    }

    public synchronized void delete(String name) {
        files.remove(name);
        syncNames();
    }

    /** Empties the folder, and ends the mount. */
    public synchronized void wipe() {
        restore(new SimulatedDisk(0));
    }

    /** A backup of what the files hold now. */
    public synchronized SimulatedDisk copy() {
        SimulatedDisk copy = new SimulatedDisk(random.nextLong());
        copy.restore(this);
        return copy;
    }

    /** Replaces the folder with a backup, and ends the mount. */
    public synchronized void restore(SimulatedDisk backup) {
        kill();
        files.clear();
        backup.files.forEach((name, file) -> files.put(name, file.copy()));
        syncNames();
    }

    private SimulatedFile existing(String name) {
        return Objects.requireNonNull(files.get(name), name);
    }

    private void syncNames() {
        unsyncedNames.clear();
        syncedNames.clear();
        syncedNames.putAll(files);
    }

    // The rest serves SimulatedMount.

    synchronized void checkMounted(int mount) throws IOException {
        if (mount != mounts) {
            throw new IOException("the simulated process is dead");
        }
    }

    private void beginChange(int mount) throws IOException {
        checkMounted(mount);
        if (changesLeft-- == 0) {
            changesLeft = Long.MAX_VALUE;
            kill();
        }
        checkMounted(mount);
    }

    synchronized SimulatedFile find(int mount, String name) throws IOException {
        checkMounted(mount);
        SimulatedFile file = files.get(name);
        if (file == null) {
            throw new NoSuchFileException(name);
        }
        return file;
    }

    synchronized SimulatedFile findOrCreate(int mount, String name) throws IOException {
        if (!files.containsKey(name)) {
            if (files.size() >= mostFiles) {
                throw new Disk.FullException("No space left on device");
            }
            changeName(mount, new NameChange(null, name, new SimulatedFile()));
        }
        return find(mount, name);
    }

    synchronized void move(int mount, String from, @Nullable String to) throws IOException {
        if (to != null || files.containsKey(from)) {
            changeName(mount, new NameChange(from, to, find(mount, from)));
        }
    }

    private void changeName(int mount, NameChange change) throws IOException {
        beginChange(mount);
        change.applyTo(files);
        unsyncedNames.add(change);
    }

    synchronized void syncFolder(int mount) throws IOException {
        beginChange(mount);
        syncNames();
    }

    synchronized void write(int mount, SimulatedFile file, int offset, ByteBuffer source) throws IOException {
        beginChange(mount);
        if (file.growth(offset, source.remaining()) > freeBytes()) {
            throw new Disk.FullException("No space left on device");
        }
        file.write(offset, source);
    }

    synchronized void resize(int mount, SimulatedFile file, int size) throws IOException {
        beginChange(mount);
        file.resize(size);
    }

    synchronized void sync(int mount, SimulatedFile file) throws IOException {
        while (stalled) {
            try {
                wait();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IOException("interrupted in a stalled sync", e);
            }
        }
        beginChange(mount);
        if (failNextSync) {
            failNextSync = false;
            file.loseUnsynced(random);
            throw new IOException("Input/output error");
        }
        file.sync();
    }

    synchronized long freeBytes() {
        // Far more than any test needs, and little enough to be added to.
        return capacity == Long.MAX_VALUE ? 1L << 50 : Math.max(0, capacity - usedBytes());
    }

    synchronized long secret() {
        return random.nextLong();
    }
}
