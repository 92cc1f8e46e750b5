package dev.hawser.protocol.log;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Consecutive entries of one shard and term, with the leader's seal on the last, which the chain extends to the rest.
 * It is sent, stored and dropped whole. A {@link ControlEntry} is always alone in its batch.
 */
public record SealedBatch(List<Entry> entries, Seal seal) implements Stretch {
    public static final int MAX_ENTRIES = 4096;
    /** Above the largest append or order, and small enough that any batch fits a frame after a full catch-up message. */
    public static final int MAX_WEIGHT = 7 << 19;
    public static final int OVERHEAD_WEIGHT = 400;

    public Entry first() {
        return entries.get(0);
    }

    public Entry last() {
        return entries.get(entries.size() - 1);
    }

    public int shard() {
        return first().shard();
    }

    /** Whether each entry follows the one before. */
    public boolean isChain() {
        return isChain(entries);
    }

    public static boolean isChain(List<Entry> entries) {
        return IntStream.range(1, entries.size())
                .allMatch(at -> entries.get(at).follows(entries.get(at - 1).position()));
    }

    public SignedHead signedHead() {
        return new SignedHead(last().header(), seal);
    }

    /** Its entries from an index on, which the same seal covers. */
    public SealedBatch from(long index) {
        return index <= firstIndex()
                ? this
                : new SealedBatch(entries.subList((int) (index - firstIndex()), entries.size()), seal);
    }

    @Override
    public long firstIndex() {
        return first().index();
    }

    @Override
    public LogPosition end() {
        return last().position();
    }

    @Override
    public long timeMillis() {
        return last().body() instanceof EventsBody events ? events.timeMillis() : 0;
    }

    @Override
    public int weight() {
        int weight = OVERHEAD_WEIGHT;
        for (Entry entry : entries) {
            weight += entry.body().weight();
        }
        return weight;
    }

    public void write(WireWriter out) {
        seal.write(out.list(entries, Entry::write));
    }

    public static SealedBatch read(Hash cluster, WireReader in) {
        return read(in, from -> Entry.read(cluster, from));
    }

    public static SealedBatch read(WireReader in, Function<WireReader, Entry> entries) {
        SealedBatch batch = new SealedBatch(in.list(MAX_ENTRIES, entries), Seal.read(in));
        WireReader.require(!batch.entries.isEmpty(), "empty run");
        return batch;
    }
}
