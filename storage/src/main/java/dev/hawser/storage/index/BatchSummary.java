package dev.hawser.storage.index;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.Run;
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
 * @param words for each entry its location, stream key, first version and event count; then every event's key. Of a
 *     spilled run, only its last entry's location.
 * @param names the {@link NameRows} of the streams that begin in it
 */
public record BatchSummary(long firstIndex, int entries, long[] words, long[] names) {
    static final int STREAM_AT = Location.WORDS;
    static final int VERSION_AT = STREAM_AT + 2;
    static final int EVENTS_AT = VERSION_AT + 1;
    static final int ENTRY_WORDS = EVENTS_AT + 1;

    /** {@code offsets} says where each entry starts in the record. */
    public static BatchSummary of(List<Entry> entries, Log.Place record, int[] offsets) {
        int events = 0;
        for (Entry entry : entries) {
            events += entry.body() instanceof EventBatch eventBatch ? eventBatch.unsequenced().eventKeys().size() : 0;
        }
        int keyAt = entries.size() * ENTRY_WORDS;
        long[] words = new long[keyAt + 2 * events];
        long[] names = NameRows.NONE;
        for (int i = 0; i < entries.size(); i++) {
            Entry entry = entries.get(i);
            int at = i * ENTRY_WORDS;
            new Location(entry.position(), entry.body().owner().high(), record.address(), offsets[i],
                    (i + 1 < entries.size() ? offsets[i + 1] : record.bytes()) - offsets[i]).write(words, at);
            if (entry.body() instanceof EventBatch eventBatch) {
                words[at + STREAM_AT] = eventBatch.unsequenced().streamKey().high();
                words[at + STREAM_AT + 1] = eventBatch.unsequenced().streamKey().low();
                words[at + VERSION_AT] = eventBatch.firstVersion();
                words[at + EVENTS_AT] = eventBatch.unsequenced().eventKeys().size();
                if (eventBatch.firstVersion() == 1) {
                    names = withName(names, eventBatch.owner(), eventBatch.unsequenced().stream());
                }
                for (Id128 key : eventBatch.unsequenced().eventKeys()) {
                    words[keyAt++] = key.high();
                    words[keyAt++] = key.low();
                }
            }
        }
        return new BatchSummary(entries.getFirst().index(), entries.size(), words, names);
    }

    /** Of one entry of a block, which starts at {@code offset} in its record. */
    public static BatchSummary of(Block block, int entry, Log.Place record, int offset) {
        long[] words = new long[ENTRY_WORDS + 2 * block.events(entry)];
        describe(block, entry, record.address(), offset, record.bytes() - offset, words, 0);
        block.copyEventKeys(entry, words, ENTRY_WORDS);
        return new BatchSummary(block.index(entry), 1, words, withNewName(NameRows.NONE, block, entry));
    }

    /** Of a run whose first entry starts at {@code offset} in its record. */
    public static BatchSummary of(Run run, Log.Place record, int offset) {
        Block block = run.entries();
        int keyAt = run.size() * ENTRY_WORDS;
        long[] words = new long[keyAt + 2 * IntStream.range(0, run.size()).map(block::events).sum()];
        long[] names = NameRows.NONE;
        for (int entry = 0; entry < run.size(); entry++) {
            int start = offset + block.start(entry);
            int end = entry + 1 < run.size() ? offset + block.end(entry) : record.bytes();
            describe(block, entry, record.address(), start, end - start, words, entry * ENTRY_WORDS);
            block.copyEventKeys(entry, words, keyAt);
            keyAt += 2 * block.events(entry);
            names = withNewName(names, block, entry);
        }
        return new BatchSummary(run.firstIndex(), run.size(), words, names);
    }

    private static long[] withNewName(long[] names, Block block, int entry) {
        if (block.firstVersion(entry) != 1) {
            return names;
        }
        WireReader in = block.names(entry);
        in.string(); // The tenant's.
        return withName(names, block.tenantId(entry), in.string());
    }

    private static long[] withName(long[] names, Id128 tenantId, String stream) {
        long[] added = NameRows.of(tenantId, stream);
        if (names.length == 0) {
            return added;
        }
        long[] all = Arrays.copyOf(names, names.length + added.length);
        System.arraycopy(added, 0, all, names.length, added.length);
        return all;
    }

    private static void describe(Block block, int entry, long address, int offset, int length, long[] words, int at) {
        new Location(new LogPosition(block.term(entry), block.index(entry), block.hash(entry)),
                block.tenantId(entry).high(), address, offset, length).write(words, at);
        Id128 stream = block.streamKey(entry);
        words[at + STREAM_AT] = stream.high();
        words[at + STREAM_AT + 1] = stream.low();
        words[at + VERSION_AT] = block.firstVersion(entry);
        words[at + EVENTS_AT] = block.events(entry);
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
