package dev.hawser.protocol.message;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.Entry;
import dev.hawser.wire.WireReader;
import java.util.function.Function;

/** Reads one frame's entries, and stops once they weigh more than any honest frame's, whatever their bytes. */
final class FrameEntries implements Function<WireReader, Entry> {
    private final Hash cluster;
    private long weight;

    FrameEntries(Hash cluster) {
        this.cluster = cluster;
    }

    @Override
    public Entry apply(WireReader in) {
        Entry entry = Entry.read(cluster, in);
        weight += entry.body().weight();
        WireReader.require(weight <= Frame.MAX_BYTES, "too many entries or events in one frame");
        return entry;
    }
}
