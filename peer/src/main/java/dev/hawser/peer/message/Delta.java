package dev.hawser.peer.message;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.function.Function;

/** Consecutive directory entries, and a checkpoint on the last. Any node can relay one and none can forge one. */
public record Delta(List<Entry> entries, Checkpoint checkpoint) {
    public static final int MAX_ENTRIES = 4096;

    public int weight() {
        return entries.stream().mapToInt(entry -> entry.body().weight()).sum();
    }

    public void write(WireWriter out) {
        checkpoint.write(out.list(entries, Entry::write));
    }

    public static Delta read(Hash cluster, WireReader in) {
        return read(in, from -> Entry.read(cluster, from));
    }

    static Delta read(WireReader in, Function<WireReader, Entry> entries) {
        Delta delta = new Delta(in.list(MAX_ENTRIES, entries), Checkpoint.read(in));
        WireReader.require(!delta.entries.isEmpty(), "empty delta");
        return delta;
    }
}
