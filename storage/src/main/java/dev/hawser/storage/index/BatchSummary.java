package dev.hawser.storage.index;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.storage.log.Log;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * All that the index will need of a run, kept until it commits: about 110 bytes an entry, and no payload.
 *
 * @param words for each entry its location, stream key, first version and event count; then every event's key. An entry of
 *     several sections has their number, negated, for its version, and those four words stand before each section's keys. Of a
 *     spilled run, only its last entry's location.
 * @param names the {@link NameRows} of the streams that begin in it
 */
public record BatchSummary(long firstIndex, int entries, long[] words, long[] names) {
    // The words that describe a section.
    static final int STREAM_AT = 0;
    static final int VERSION_AT = 2;
    static final int EVENTS_AT = 3;
    static final int SECTION_WORDS = 4;
    static final int ENTRY_WORDS = Location.WORDS + SECTION_WORDS;

    /** Takes each entry and then its sections, in order. */
    private static final class Builder {
        final long[] words;
        long[] names = NameRows.NONE;
        private int entryEnd;
        private int keyAt;

        Builder(int entries, int keyWords) {
            keyAt = entries * ENTRY_WORDS;
            words = new long[keyAt + keyWords];
        }

        void entry(Location location, int sections) {
            location.write(words, entryEnd);
            entryEnd += ENTRY_WORDS;
            words[entryEnd - SECTION_WORDS + VERSION_AT] = sections > 1 ? -sections : 0;
        }

        /** Returns where its events' keys go. */
        int section(Id128 stream, long firstVersion, int events) {
            int at = entryEnd - SECTION_WORDS;
            if (words[at + VERSION_AT] < 0) {
                at = keyAt;
                keyAt += SECTION_WORDS;
            }
            words[at + STREAM_AT] = stream.high();
            words[at + STREAM_AT + 1] = stream.low();
            words[at + VERSION_AT] = firstVersion;
            words[at + EVENTS_AT] = events;
            keyAt += 2 * events;
            return keyAt - 2 * events;
        }

        void name(Id128 tenantId, String stream) {
            long[] added = NameRows.of(tenantId, stream);
            names = Arrays.copyOf(names, names.length + added.length);
            System.arraycopy(added, 0, names, names.length - added.length, added.length);
        }

        void add(Block block, int entry, long address, int offset, int length) {
            entry(new Location(new LogPosition(block.term(entry), block.index(entry), block.hash(entry)),
                    block.tenantId(entry).high(), address, offset, length), block.sections(entry));
            for (int section = 0; section < block.sections(entry); section++) {
                long version = block.firstVersion(entry, section);
                block.copyEventKeys(entry, section, words,
                        section(block.streamKey(entry, section), version, block.events(entry, section)));
                if (version == 1) {
                    name(block.tenantId(entry), block.stream(entry, section));
                }
            }
        }
    }

    private static int keyWords(int sections, int events) {
        return (sections > 1 ? sections * SECTION_WORDS : 0) + 2 * events;
    }

    /** {@code offsets} says where each entry starts in the record. */
    public static BatchSummary of(List<Entry> entries, Log.Place record, int[] offsets) {
        Builder built = new Builder(entries.size(), entries.stream().map(Entry::body)
                .mapToInt(body -> keyWords(body.sections().size(), body.eventCount())).sum());
        for (int i = 0; i < entries.size(); i++) {
            Entry entry = entries.get(i);
            List<EventBatch> sections = entry.body().sections();
            built.entry(new Location(entry.position(), entry.body().owner().high(), record.address(), offsets[i],
                    (i + 1 < entries.size() ? offsets[i + 1] : record.bytes()) - offsets[i]), sections.size());
            for (EventBatch section : sections) {
                UnsequencedAppend append = section.unsequenced();
                int at = built.section(append.streamKey(), section.firstVersion(), append.eventKeys().size());
                for (Id128 key : append.eventKeys()) {
                    built.words[at++] = key.high();
                    built.words[at++] = key.low();
                }
                if (section.firstVersion() == 1) {
                    built.name(append.tenantId(), append.stream());
                }
            }
        }
        return new BatchSummary(entries.getFirst().index(), entries.size(), built.words, built.names);
    }

    /** Of one entry of a block, which starts at {@code offset} in its record. */
    public static BatchSummary of(Block block, int entry, Log.Place record, int offset) {
        Builder built = new Builder(1, keyWords(block.sections(entry), block.events(entry)));
        built.add(block, entry, record.address(), offset, record.bytes() - offset);
        return new BatchSummary(block.index(entry), 1, built.words, built.names);
    }

    /** Of a run whose first entry starts at {@code offset} in its record. */
    public static BatchSummary of(Run run, Log.Place record, int offset) {
        Block block = run.entries();
        Builder built = new Builder(run.size(),
                IntStream.range(0, run.size()).map(entry -> keyWords(block.sections(entry), block.events(entry)))
                        .sum());
        for (int entry = 0; entry < run.size(); entry++) {
            int start = offset + block.start(entry);
            int end = entry + 1 < run.size() ? offset + block.end(entry) : record.bytes();
            built.add(block, entry, record.address(), start, end - start);
        }
        return new BatchSummary(run.firstIndex(), run.size(), built.words, built.names);
    }

    /** Enough to link the next run to it, and to read it back. */
    public BatchSummary spilled() {
        int last = (entries - 1) * ENTRY_WORDS;
        return new BatchSummary(firstIndex, entries, Arrays.copyOfRange(words, last, last + Location.WORDS),
                NameRows.NONE);
    }

    public boolean isSpilled() {
        return words.length == Location.WORDS;
    }

    public long lastIndex() {
        return firstIndex + entries - 1;
    }

    /** A spilled run gives its last entry's location for every index. */
    public Location location(long index) {
        return isSpilled()
                ? Location.read(words, 0, lastIndex())
                : Location.read(words, (int) (index - firstIndex) * ENTRY_WORDS, index);
    }

    /** Of a spilled run, only the last. */
    public List<LogPosition> positions() {
        return IntStream.range(isSpilled() ? entries - 1 : 0, entries)
                .mapToObj(entry -> location(firstIndex + entry).position()).toList();
    }

    public long address() {
        return location(firstIndex).address();
    }

    /** Only a {@link ControlEntry} entry has no events. */
    public boolean isControl() {
        return !isSpilled() && events() == 0;
    }

    /** At least the number of its events: each section of an entry that has several counts as two more. */
    int events() {
        return (words.length - entries * ENTRY_WORDS) / 2;
    }

    int nameRows() {
        return names.length / NameRows.WORDS;
    }

    /** The most rows that it adds to any one section. */
    public int rows() {
        return Math.max(Math.max(entries, events()), nameRows());
    }

    public void write(WireWriter out) {
        out.number(firstIndex).number(entries).number(words.length).number(names.length);
        LongStream.concat(Arrays.stream(words), Arrays.stream(names)).forEach(out::i64);
    }

    public static BatchSummary read(WireReader in, boolean withNames) {
        BatchSummary batch = new BatchSummary(in.number(), in.smallNumber(), new long[in.smallNumber()],
                new long[withNames ? in.smallNumber() : 0]);
        Arrays.setAll(batch.words, _ -> in.i64());
        Arrays.setAll(batch.names, _ -> in.i64());
        return batch;
    }
}
