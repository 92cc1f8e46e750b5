package dev.hawser.storage.index;

import dev.hawser.storage.disk.Disk;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps checked copies of files' filters, and then of their heads, in one stretch of memory outside the heap. No scan can drive
 * them out, and a lookup need not ask whether they are cached. Those that appends need come first, and newer files, which are
 * smaller, before older. For the thread that writes the index's files.
 */
final class ResidentParts {
    private static final List<List<Section>> FILTERS_BY_NEED = List.of(
            List.of(Section.HEADS, Section.IDS, Section.OLD_VERSIONS, Section.OLD_EVENTS),
            List.of(Section.STRETCHES, Section.VERSIONS, Section.OLD_SLOTS), List.of(Section.TENANTS));
    private static final int STEP_BYTES = 1 << 20;

    /** A section's rows, or its filter. */
    record Part(TableSection section, boolean isRows) {
        long bytes() {
            return Math.ceilDiv(section.bytes(isRows), TableLayout.BUCKET_BYTES) * TableLayout.BUCKET_BYTES;
        }
    }

    /** Where the copies are, at one moment. */
    record Copies(MemorySegment bytes, Map<Part, Long> offsets, AtomicBoolean outdated) {
        static final Copies NONE = new Copies(MemorySegment.NULL, Map.of(), new AtomicBoolean());
    }

    private final Disk disk;
    private final Index index;
    private final long budgetBytes;
    /** By offset, with those that are yet to be copied. */
    private final NavigableMap<Long, Part> placed = new TreeMap<>();
    private final Deque<Map.Entry<Long, Part>> uncopied = new ArrayDeque<>();
    private Disk.@Nullable Mapping memory;
    private AtomicBoolean outdated = new AtomicBoolean();
    /** Of the first that is uncopied. */
    private long copiedBytes;

    ResidentParts(Disk disk, Index index, long budgetBytes) {
        this.disk = disk;
        this.index = index;
        this.budgetBytes = budgetBytes;
    }

    /** Call it whenever the set of files has changed. */
    void plan() {
        Map<Part, Integer> ranks = new LinkedHashMap<>();
        Stream.concat(FILTERS_BY_NEED.stream().flatMap(sections -> parts(sections, false)),
                parts(List.of(Section.HEADS), true))
                .filter(part -> part.section.rows() > 0).forEach(part -> ranks.put(part, ranks.size()));
        forget(entry -> !ranks.containsKey(entry.getValue()));
        for (Part part : ranks.keySet()) {
            if (!placed.containsValue(part)
                    && gapFor(part, other -> ranks.getOrDefault(other, 0) < ranks.get(part)) >= 0) {
                place(part, ranks);
            }
        }
    }

    /** Displaces only the least needed parts. */
    private void place(Part part, Map<Part, Integer> ranks) {
        long offset = IntStream.iterate(ranks.size(), spared -> spared - 1)
                .mapToLong(spared -> gapFor(part, other -> ranks.getOrDefault(other, 0) < spared))
                .filter(gap -> gap >= 0).findFirst().orElseThrow();
        forget(entry -> entry.getKey() < offset + part.bytes() && entry.getKey() + entry.getValue().bytes() > offset);
        placed.put(offset, part);
        uncopied.add(Map.entry(offset, part));
    }

    private Stream<Part> parts(List<Section> sections, boolean rows) {
        return index.view().searched.stream()
                .flatMap(table -> table.layout.sections().stream().filter(sections::contains)
                        .map(section -> new Part(table.section(section), rows)));
    }

    /** The lowest offset at which it would displace none that must stay, or -1. */
    private long gapFor(Part part, Predicate<Part> stays) {
        long offset = 0;
        for (Map.Entry<Long, Part> next : placed.entrySet()) {
            if (next.getKey() - offset < part.bytes() && stays.test(next.getValue())) {
                offset = next.getKey() + next.getValue().bytes();
            }
        }
        return offset + part.bytes() <= budgetBytes ? offset : -1;
    }

    private void forget(Predicate<Map.Entry<Long, Part>> unwanted) {
        copiedBytes = uncopied.isEmpty() || unwanted.test(uncopied.element()) ? 0 : copiedBytes;
        uncopied.removeIf(unwanted);
        if (placed.entrySet().removeIf(unwanted)) {
            AtomicBoolean earlier = outdated;
            outdated = new AtomicBoolean();
            publish();
            earlier.set(true);
            VarHandle.storeStoreFence();
        }
    }

    private void publish() {
        Map<Part, Long> offsets = new HashMap<>();
        placed.forEach((offset, part) -> offsets.put(part, offset));
        uncopied.forEach(entry -> offsets.remove(entry.getValue()));
        Copies copies = memory == null ? Copies.NONE : new Copies(memory.bytes(), offsets, outdated);
        index.change(view -> view.withCopies(copies));
    }

    /** Returns whether it did anything. */
    boolean step() {
        int waiting = uncopied.size();
        for (long done = 0; done < STEP_BYTES && !uncopied.isEmpty();) {
            memory = memory == null ? disk.memory(budgetBytes) : memory;
            Part part = uncopied.element().getValue();
            long length = part.section.copy(part.isRows, copiedBytes,
                    memory.bytes().asSlice(uncopied.element().getKey() + copiedBytes));
            done += length;
            copiedBytes += length;
            if (copiedBytes == part.section.bytes(part.isRows)) {
                uncopied.remove();
                copiedBytes = 0;
            }
        }
        if (uncopied.size() < waiting) {
            publish();
        }
        return waiting > 0;
    }

    void close() {
        if (memory != null) {
            memory.close();
        }
    }
}
