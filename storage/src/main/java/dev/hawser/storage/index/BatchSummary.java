package dev.hawser.storage.index;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.Position;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.storage.log.Log;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * All that the index will need of a run, kept until it commits: about 110 bytes an entry, and no payload.
 *
 * @param words for each entry its location, stream key, first version and event count; then every event's key
 */
public record BatchSummary(long firstIndex, int entries, long[] words) {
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
                for (Id128 key : eventBatch.unsequenced().eventKeys()) {
                    words[keyAt++] = key.high();
                    words[keyAt++] = key.low();
                }
            }
        }
        return new BatchSummary(entries.getFirst().index(), entries.size(), words);
    }

    /** Of one entry of a block, which starts at {@code offset} in its record. */
    public static BatchSummary of(Block block, int entry, Log.Place record, int offset) {
        long[] words = new long[ENTRY_WORDS + 2 * block.events(entry)];
        new Location(new Position(block.term(entry), block.index(entry), block.hash(entry)),
                block.tenantId(entry).high(), record.address(), offset, record.bytes() - offset).write(words, 0);
        Id128 stream = block.streamKey(entry);
        words[STREAM_AT] = stream.high();
        words[STREAM_AT + 1] = stream.low();
        words[VERSION_AT] = block.firstVersion(entry);
        words[EVENTS_AT] = block.events(entry);
        block.copyEventKeys(entry, words, ENTRY_WORDS);
        return new BatchSummary(block.index(entry), 1, words);
    }

    public long lastIndex() {
        return firstIndex + entries - 1;
    }

    public Location location(long index) {
        return Location.read(words, (int) (index - firstIndex) * ENTRY_WORDS, index);
    }

    public List<Position> positions() {
        return IntStream.range(0, entries).mapToObj(entry -> location(firstIndex + entry).position()).toList();
    }

    public long address() {
        return location(firstIndex).address();
    }

    /** Only a {@link ControlEntry} entry has no events. */
    public boolean isControl() {
        return events() == 0;
    }

    int events() {
        return (words.length - entries * ENTRY_WORDS) / 2;
    }

    /** The most rows that it adds to any one section. */
    public int rows() {
        return Math.max(entries, events());
    }

    public void write(WireWriter out) {
        out.number(firstIndex).number(entries).number(words.length);
        for (long word : words) {
            out.i64(word);
        }
    }

    public static BatchSummary read(WireReader in) {
        BatchSummary batch = new BatchSummary(in.number(), in.smallNumber(), new long[in.smallNumber()]);
        Arrays.setAll(batch.words, _ -> in.i64());
        return batch;
    }
}
