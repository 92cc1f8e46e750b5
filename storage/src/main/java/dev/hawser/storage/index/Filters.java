package dev.hawser.storage.index;

import dev.hawser.storage.disk.Disk;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps copies of files' filters outside the heap, within a budget, so that no scan can drive them out of memory. Those that
 * appends need come first, and newer files, which are smaller, before older. For the thread that writes the index's files.
 */
final class Filters {
    private static final List<List<Section>> BY_NEED = List.of(
            List.of(Section.HEADS, Section.IDS, Section.OLD_VERSIONS, Section.OLD_EVENTS),
            List.of(Section.STRETCHES, Section.VERSIONS, Section.OLD_SLOTS), List.of(Section.TENANTS));
    private static final int STEP_BYTES = 1 << 20;

    private final Disk disk;
    private final Index index;
    private final long budgetBytes;
    private final Queue<TableSection> wanted = new ArrayDeque<>();
    /** Of the first that is wanted. */
    private Disk.@Nullable Mapping partial;
    private long copiedBytes;

    Filters(Disk disk, Index index, long budgetBytes) {
        this.disk = disk;
        this.index = index;
        this.budgetBytes = budgetBytes;
    }

    /** Call it whenever the set of files has changed. */
    void plan() {
        TableSection begun = partial == null ? null : wanted.peek();
        List<TableSection> missing = new ArrayList<>();
        long room = budgetBytes;
        for (TableSection section : inOrderOfNeed()) {
            Disk.Mapping copy = section.resident;
            if (section.filterBytes() <= room) {
                room -= section.filterBytes();
                if (copy == null) {
                    missing.add(section.equals(begun) ? 0 : missing.size(), section);
                }
            } else if (copy != null) {
                section.resident = null;
                // A lookup that finds the copy closed goes on only if there is a newer view.
                index.change(view -> view.withBacklog(view.backlog));
                copy.close();
            }
        }
        if (!missing.contains(begun)) {
            close();
        }
        wanted.clear();
        wanted.addAll(missing);
    }

    private List<TableSection> inOrderOfNeed() {
        List<IndexTable> tables = index.view().searched;
        return BY_NEED.stream().flatMap(sections -> tables.stream()
                .flatMap(table -> table.layout.sections().stream().filter(sections::contains).map(table::section)))
                .filter(section -> section.rows() > 0).toList();
    }

    /** Returns whether it did anything. */
    boolean step() {
        int done = 0;
        while (done < STEP_BYTES && !wanted.isEmpty()) {
            TableSection section = wanted.element();
            if (partial == null) {
                partial = disk.memory(section.filterBytes());
                copiedBytes = 0;
            }
            long[] words = section.readBuckets(copiedBytes);
            MemorySegment.copy(words, 0, partial.bytes(), TableSection.WORD, copiedBytes, words.length);
            copiedBytes += (long) words.length * Long.BYTES;
            done += words.length * Long.BYTES;
            if (copiedBytes == section.filterBytes()) {
                wanted.remove().resident = partial;
                partial = null;
            }
        }
        return done > 0;
    }

    void close() {
        if (partial != null) {
            partial.close();
            partial = null;
        }
    }
}
