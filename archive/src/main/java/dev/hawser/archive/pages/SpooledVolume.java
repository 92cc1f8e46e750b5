package dev.hawser.archive.pages;

import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.archive.SpoolFiles;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One file of a {@link Spool}: what has been fetched for one volume's readers, in the order in which it came. */
final class SpooledVolume {
    /** An extent counts as at least this much, which bounds the heap too. */
    private static final int LEAST_CHARGE = 32 << 10;

    /** @param at its place in the file */
    private record Extent(int offset, int end, long at) {}

    private final SpoolFiles files;
    private final long file;
    /** By offset. None lies within another. */
    private final Map<ObjectId, NavigableMap<Integer, Extent>> extents = new HashMap<>();
    private long size;
    private long charged;
    private boolean deleted;
    volatile long usedAt;
    /** Whether a reader has come to its last entry. */
    volatile boolean passed;

    SpooledVolume(SpoolFiles files, long file, long now) {
        this.files = files;
        this.file = file;
        usedAt = now;
    }

    boolean has(PageRef page) {
        return covering(page.object(), page.offset(), page.end()) != null;
    }

    private synchronized @Nullable Extent covering(ObjectId object, int offset, int end) {
        NavigableMap<Integer, Extent> own = extents.get(object);
        Map.Entry<Integer, Extent> before = own == null ? null : own.floorEntry(offset);
        return before != null && before.getValue().end >= end ? before.getValue() : null;
    }

    /** Null unless it has bytes with the page's hash. Others are forgotten, with all that came with them. */
    byte @Nullable [] get(PageRef page) {
        Extent extent = covering(page.object(), page.offset(), page.end());
        if (extent == null) {
            return null;
        }
        try {
            byte[] bytes = files.read(file, extent.at + page.offset() - extent.offset, page.length());
            if (page.matches(bytes)) {
                return bytes;
            }
        } catch (IOException gone) {
            // The store still has it.
        }
        synchronized (this) {
            extentsOf(page.object()).remove(extent.offset, extent);
        }
        return null;
    }

    private NavigableMap<Integer, Extent> extentsOf(ObjectId object) {
        return extents.computeIfAbsent(object, _ -> new TreeMap<>());
    }

    /** Returns how much room that took. */
    synchronized long add(ObjectId object, int offset, byte[] bytes) throws IOException {
        int end = offset + bytes.length;
        if (deleted || covering(object, offset, end) != null) {
            return 0;
        }
        files.write(file, size, bytes);
        extentsOf(object).subMap(offset, end).values().removeIf(inner -> inner.end <= end);
        extentsOf(object).put(offset, new Extent(offset, end, size));
        size += bytes.length;
        long charge = Math.max(LEAST_CHARGE, bytes.length);
        charged += charge;
        return charge;
    }

    /** Returns how much room that gives back. Its file is then to be deleted. */
    synchronized long close() {
        deleted = true;
        return charged;
    }

    void deleteFile() throws IOException {
        files.delete(file);
    }
}
