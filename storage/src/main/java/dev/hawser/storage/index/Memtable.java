package dev.hawser.storage.index;

import java.lang.invoke.VarHandle;

/** The newest index rows, in a few flat arrays that the garbage collector need not trace. */
public final class Memtable {
    static final int BYTES_PER_ROW = 170;

    final NewNames names;
    final int capacity;
    private final long[] slots;
    private final long[] versions;
    private final long[] events;
    private final RowHash slotHash;
    private final RowHash versionHash;
    private final RowHash headHash;
    private final RowHash eventHash;
    private int slotCount;
    private int eventCount;
    /** Stored, so that the compiler keeps the reads whose cache misses are meant to overlap. */
    @SuppressWarnings("UnusedVariable")
    private int peeked;
    private volatile boolean recycled;

    Memtable(int capacity) {
        this.capacity = capacity;
        names = new NewNames(capacity);
        slots = new long[capacity * Section.SLOTS.words];
        versions = new long[capacity * Section.VERSIONS.words];
        events = new long[capacity * Section.EVENTS.words];
        slotHash = new RowHash(slots, Section.SLOTS.words, 2);
        versionHash = new RowHash(versions, Section.VERSIONS.words, 3);
        headHash = new RowHash(versions, Section.VERSIONS.words, 2);
        eventHash = new RowHash(events, Section.EVENTS.words, 2);
    }

    private Memtable(Memtable old) {
        capacity = old.capacity;
        names = old.names.recycle();
        slots = old.slots;
        versions = old.versions;
        events = old.events;
        slotHash = old.slotHash.clear();
        versionHash = old.versionHash.clear();
        headHash = old.headHash.clear();
        eventHash = old.eventHash.clear();
    }

    /** An empty one in the same arrays. A reader of this one may then see anything, and must ask {@link #isRecycled}. */
    Memtable recycle() {
        recycled = true;
        VarHandle.storeStoreFence();
        return new Memtable(this);
    }

    boolean isRecycled() {
        return recycled;
    }

    long rows() {
        return slotCount + 2L * eventCount + names.count();
    }

    boolean fits(BatchSummary batch) {
        return slotCount + batch.entries() <= capacity && eventCount + batch.events() <= capacity
                && names.count() + batch.nameRows() <= capacity;
    }

    /** Whoever sees a name can find its head, and whoever sees a head its slot, versions and ids. */
    void add(int incarnation, BatchSummary batch) {
        long[] words = batch.words();
        int keyAt = batch.entries() * BatchSummary.ENTRY_WORDS;
        for (int entry = 0; entry < batch.entries(); entry++) {
            int from = entry * BatchSummary.ENTRY_WORDS;
            long index = batch.firstIndex() + entry;
            int at = slotCount * Section.SLOTS.words;
            slots[at] = Section.firstSlotWord(incarnation, index);
            slots[at + 1] = Section.secondSlotWord(incarnation, index);
            System.arraycopy(words, from, slots, at + 2, Location.WORDS);
            int own = from + Location.WORDS;
            if (words[own + BatchSummary.VERSION_AT] >= 0) {
                int count = fill(incarnation, index, words, own, keyAt);
                keyAt += 2 * count;
                if (count > 0) {
                    peeked = slotHash.peek(slotCount) + versionHash.peek(eventCount) + eventHash.peek(eventCount)
                            + headHash.peek(eventCount);
                }
                slotHash.put(slotCount++);
                publish(count);
                continue;
            }
            slotHash.put(slotCount++);
            for (long left = -words[own + BatchSummary.VERSION_AT]; left > 0; left--) {
                int count = fill(incarnation, index, words, keyAt, keyAt + BatchSummary.SECTION_WORDS);
                keyAt += BatchSummary.SECTION_WORDS + 2 * count;
                publish(count);
            }
        }
        names.add(incarnation, batch.names());
    }

    /** Writes the rows of the section that is described at {@code from}, and returns the number of its events. */
    private int fill(int incarnation, long index, long[] words, int from, int keysAt) {
        int count = (int) words[from + BatchSummary.EVENTS_AT];
        for (int event = 0; event < count; event++) {
            int at = (eventCount + event) * Section.VERSIONS.words;
            versions[at] = words[from + BatchSummary.STREAM_AT];
            versions[at + 1] = Section.secondWord(words[from + BatchSummary.STREAM_AT + 1], incarnation);
            versions[at + 2] = words[from + BatchSummary.VERSION_AT] + event;
            versions[at + 3] = index;

            at = (eventCount + event) * Section.EVENTS.words;
            events[at] = words[keysAt + 2 * event];
            events[at + 1] = Section.secondWord(words[keysAt + 2 * event + 1], incarnation);
            events[at + 2] = index;
        }
        return count;
    }

    long peekToAdd(int incarnation, BatchSummary batch) {
        long[] words = batch.words();
        long index = batch.firstIndex();
        long stream = words[Location.WORDS + BatchSummary.STREAM_AT];
        long streamEnd = Section.secondWord(words[Location.WORDS + BatchSummary.STREAM_AT + 1], incarnation);
        int keyAt = batch.entries() * BatchSummary.ENTRY_WORDS;
        return slotHash.peek(Section.firstSlotWord(incarnation, index), Section.secondSlotWord(incarnation, index), 0)
                + versionHash.peek(stream, streamEnd, words[Location.WORDS + BatchSummary.VERSION_AT])
                + headHash.peek(stream, streamEnd, 0)
                + eventHash.peek(words[keyAt], Section.secondWord(words[keyAt + 1], incarnation), 0);
    }

    private void publish(int eventsOfEntry) {
        for (int event = 0; event < eventsOfEntry; event++) {
            versionHash.put(eventCount);
            eventHash.put(eventCount++);
        }
        if (eventsOfEntry > 0) {
            headHash.put(eventCount - 1);
        }
    }

    /** Copies out the row with this key; a version of {@link Long#MAX_VALUE} asks for the head. */
    boolean find(Section section, long first, long second, long version, long[] row) {
        RowHash hash = switch (section) {
            case SLOTS -> slotHash;
            case VERSIONS -> version == Long.MAX_VALUE ? headHash : versionHash;
            case EVENTS -> eventHash;
            case NAMES -> throw new IllegalArgumentException("names are scanned, not found");
        };
        int at = hash.find(first, second, version);
        if (at >= 0) {
            System.arraycopy(words(section), at, row, 0, section.words);
        }
        return at >= 0;
    }

    boolean isEmpty() {
        return slotCount == 0;
    }

    int count(Section section) {
        return switch (section) {
            case SLOTS -> slotCount;
            case VERSIONS, EVENTS -> eventCount;
            case NAMES -> names.count();
        };
    }

    private long[] words(Section section) {
        return switch (section) {
            case SLOTS -> slots;
            case VERSIONS -> versions;
            case EVENTS -> events;
            case NAMES -> throw new IllegalArgumentException("names are kept row by row");
        };
    }

    TableBuilder.Rows sorted(Section section) {
        return section == Section.NAMES ? names.inOrder() : new SortedRows(section, words(section), count(section));
    }
}
