package dev.hawser.storage.log;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.WholeFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The files of one log: whose they are, and which holds an address. Finding them changes nothing on the disk. */
public final class LogFiles {
    final Disk disk;
    final FolderIdentity identity;
    final DurableMark durableMark;
    private final Patches patches;
    private final ConcurrentNavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();
    private final List<String> leftovers = new ArrayList<>();

    private LogFiles(Disk disk, @Nullable FolderIdentity owner) throws IOException {
        this.disk = disk;
        List<String> names = disk.list();
        durableMark = new DurableMark(disk, names.contains(DurableMark.FILE));
        patches = new Patches(disk, names);
        for (String name : names) {
            Segment segment = Segment.named(disk, name);
            if (segment != null) {
                keepNewestCompaction(segment);
            } else if (name.endsWith(WholeFiles.UNFINISHED)) {
                leftovers.add(name);
            }
        }
        leaveOutJoined();
        FolderIdentity found = durableMark.identity();
        for (Iterator<Segment> rest = segments.values().iterator(); found == null && rest.hasNext();) {
            FileHeader fileHeader = FileHeader.read(disk, rest.next().name(), 0);
            found = fileHeader == null ? null : fileHeader.identity();
        }
        if (found != null) {
            identity = found;
        } else if (owner != null) {
            identity = owner;
        } else {
            throw new IOException("the folder " + disk + " holds no Hawser log; name a node's data folder");
        }
    }

    /** The log of a node, which is empty if the folder is. Refuses anyone else's. */
    public static LogFiles of(Disk disk, Hash cluster, int node) throws IOException {
        LogFiles files = new LogFiles(disk, new FolderIdentity(cluster, node, disk.secret()));
        files.identity.requireOwner(cluster, node, "the data folder " + disk);
        return files;
    }

    /** The log of whichever node wrote the folder. */
    public static LogFiles found(Disk disk) throws IOException {
        return new LogFiles(disk, null);
    }

    private void keepNewestCompaction(Segment segment) {
        Segment other = segments.put(segment.base(), segment);
        if (other != null) {
            boolean newer = segment.compactions() > other.compactions();
            segments.put(segment.base(), newer ? segment : other);
            leftovers.add((newer ? other : segment).name());
        }
    }

    /** A compacted segment's label says how far it goes, so one inside it has been joined to it. */
    private void leaveOutJoined() throws IOException {
        long coveredTo = 0;
        for (Segment segment : segments()) {
            if (segment.base() < coveredTo) {
                remove(segment);
                leftovers.add(segment.name());
            } else if (segment.isCompacted()) {
                CompactedTable table = CompactedTable.of(disk, segment);
                coveredTo = table == null ? 0 : table.end();
            }
        }
    }

    /** Makes durable whatever a killed process left unsynced, and deletes what it left half done. */
    public void settle() throws IOException {
        if (!segments.isEmpty()) {
            try (Disk.Output last = disk.open(segments.lastEntry().getValue().name(), Disk.Access.CACHED)) {
                last.sync();
            }
        }
        disk.syncFolder();
        for (String name : leftovers) {
            disk.delete(name);
        }
    }

    public FolderIdentity identity() {
        return identity;
    }

    public Patches patches() {
        return patches;
    }

    /** In order of address. */
    public List<Segment> segments() {
        return List.copyOf(segments.values());
    }

    public @Nullable Segment segmentAt(long address) {
        Map.Entry<Long, Segment> entry = segments.floorEntry(address);
        return entry == null ? null : entry.getValue();
    }

    /** The base of the first segment after an address, or {@link Long#MAX_VALUE}. */
    public long nextBase(long address) {
        return Objects.requireNonNullElse(segments.higherKey(address), Long.MAX_VALUE);
    }

    void put(Segment segment) {
        segments.put(segment.base(), segment);
    }

    void remove(Segment segment) {
        segments.remove(segment.base());
    }

    /** Where an address is in an unpacked segment's file. */
    long offset(Segment segment, long address) {
        return disk.blockBytes() + address - segment.base();
    }

    /** Of a segment that another follows. A crash can leave its file uncut, with part of a group that never became durable. */
    public boolean mayHaveTornEnd(Segment segment) {
        return !segment.isCompacted() && segment.fileBytes() > offset(segment, nextBase(segment.base()));
    }

    /** The segments below an address, each with the size below which its file must have been cut. */
    public List<Segment> inventory(long end) {
        List<Segment> inventory = new ArrayList<>();
        for (Segment segment : segments.headMap(end).values()) {
            long used = offset(segment, Math.min(end, nextBase(segment.base())));
            inventory.add(segment.isCompacted()
                    ? segment
                    : new Segment(segment.base(), 0, Math.min(used, segment.fileBytes())));
        }
        return inventory;
    }

    /** Whether no file of an earlier {@link #inventory} has been lost or cut. */
    public boolean stillHolds(List<Segment> inventory) throws IOException {
        for (Segment then : inventory) {
            Segment now = segments.get(then.base());
            if (now == null && isJoined(then)) {
                continue;
            }
            if (now == null || now.compactions() < then.compactions()) {
                return false;
            }
            if (now.compactions() == then.compactions()
                    ? now.fileBytes() < then.fileBytes()
                    : CompactedTable.of(disk, now) == null) {
                return false;
            }
        }
        return true;
    }

    private boolean isJoined(Segment gone) throws IOException {
        Segment before = segmentAt(gone.base());
        CompactedTable table = before != null && before.isCompacted() ? CompactedTable.of(disk, before) : null;
        return table != null && table.end() > gone.base();
    }

    /** For the scrub. A bad anchor is written again when it next moves, which is within a second. */
    public void checkAnchor(ReadWindow window) throws IOException {
        durableMark.check(window);
    }

    /** For the scrub. */
    public boolean hasSoundLabel(Segment segment, ReadWindow window) throws IOException {
        window.forget();
        return FileHeader.parse(disk, window.view(segment.name(), 0, FileHeader.BYTES)) != null;
    }

    /** A segment's label, or null if it is damaged. Refuses a file from another folder. */
    @Nullable
    FileHeader label(Segment segment) throws IOException {
        FileHeader fileHeader = FileHeader.read(disk, segment.name(), 0);
        if (fileHeader != null) {
            fileHeader.identity().requireOwner(identity.cluster(), identity.node(), segment.name() + " in " + disk);
        }
        return fileHeader;
    }

    /** Reads part of the record at an address, unchecked, as {@link TailBuffer#get} does. Null if the files do not have it. */
    byte @Nullable [] read(long address, int skip, int length, IntFunction<byte[]> arrays) {
        while (true) {
            Segment segment = segmentAt(address);
            try {
                return segment == null ? null : read(segment, address, skip, length, arrays);
            } catch (IOException e) {
                if (Objects.equals(segment, segmentAt(address))) {
                    return null;
                }
                // The segment was packed meanwhile, so the record is in another file.
            }
        }
    }

    private byte @Nullable [] read(Segment segment, long address, int skip, int length, IntFunction<byte[]> arrays)
            throws IOException {
        long offset = offset(segment, address);
        if (segment.isCompacted()) {
            CompactedTable table = CompactedTable.of(disk, segment);
            offset = table == null ? -1 : table.find(address);
        }
        boolean inFile = offset >= 0 && offset + skip + length <= segment.fileBytes();
        return inFile ? disk.readPart(segment.name(), offset + skip, arrays.apply(length), length) : null;
    }

    /**
     * Reads parts of the log, named by address and in order, unchecked. It leaves out what it cannot read at once, such as
     * the parts in a compacted segment, where finding a record is itself a read.
     */
    void readParts(List<Disk.Part> parts, byte[] into) {
        Map<Segment, List<Disk.Part>> bySegment = new LinkedHashMap<>();
        for (Disk.Part part : parts) {
            Segment segment = segmentAt(part.offset());
            if (segment != null && !segment.isCompacted()
                    && offset(segment, part.offset()) + part.length() <= segment.fileBytes()) {
                bySegment.computeIfAbsent(segment, _ -> new ArrayList<>())
                        .add(new Disk.Part(offset(segment, part.offset()), part.length(), part.at()));
            }
        }
        bySegment.forEach((segment, inFile) -> {
            try {
                disk.readParts(segment.name(), inFile, into);
            } catch (IOException _) {
                // A read of each record by itself will find it, or the damage.
            }
        });
    }
}
