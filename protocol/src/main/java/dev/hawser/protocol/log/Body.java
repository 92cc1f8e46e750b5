package dev.hawser.protocol.log;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/** What an entry holds: a tenant's events, or a statement about the shard itself. */
public sealed interface Body permits EventBatch, ControlEntry {
    Hash digest();

    /** The secret id of the tenant that owns the entry; zero for the cluster's own entries. */
    Id128 owner();

    /** About how many bytes it takes, encoded or in memory. */
    int weight();

    void write(WireWriter out);

    static Body read(WireReader in) {
        int kind = in.u8();
        return ControlEntry.isKind(kind) ? ControlEntry.read(kind, in) : EventBatch.read(BatchFormat.ofKind(kind), in);
    }
}
