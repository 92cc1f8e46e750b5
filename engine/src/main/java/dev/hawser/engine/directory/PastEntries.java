package dev.hawser.engine.directory;

import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.log.Entry;
import java.util.ArrayList;
import java.util.List;

/** Reads the directory's log from this node's stored deltas, a page at a time. From any thread that may wait for the disk. */
public final class PastEntries {
    private static final int PAGE_BYTES = 1 << 20;

    private PastEntries() {}

    /** Consecutive entries that follow the index. None if the next is not stored here, or is damaged. */
    public static List<Entry> after(long index, DirectorySync sync) {
        List<Entry> entries = new ArrayList<>();
        long bytes = 0;
        for (StoredDeltas.Note note : sync.stored().notes.tailMap(index, false).values()) {
            long next = index + entries.size() + 1;
            Delta delta = bytes < PAGE_BYTES && note.first() <= next ? sync.stored().read(note.number()) : null;
            if (delta == null) {
                break;
            }
            delta.entries().stream().filter(entry -> entry.index() >= next).forEach(entries::add);
            bytes += delta.weight();
        }
        return entries;
    }
}
