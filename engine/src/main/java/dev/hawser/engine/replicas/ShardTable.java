package dev.hawser.engine.replicas;

import dev.hawser.consensus.Row;
import dev.hawser.protocol.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The replicas that this node holds, by shard. Only {@link ShardSet} changes it. */
public final class ShardTable {
    private final AtomicReferenceArray<@Nullable HostedShard> byOrdinal;
    /** By ordinal, for the loop. Null for a halted replica, which takes no entries. */
    private final @Nullable Row[] rows;
    private final List<HostedShard> all = new ArrayList<>();

    public ShardTable(int shardCount) {
        byOrdinal = new AtomicReferenceArray<>(Shards.ordinal(shardCount));
        rows = new Row[byOrdinal.length()];
    }

    /** How many shards there are, the directory included, held here or not. */
    int ordinals() {
        return byOrdinal.length();
    }

    /** From any thread, and for any number. */
    @Nullable
    HostedShard get(int id) {
        int ordinal = Shards.ordinal(id);
        return ordinal >= 0 && ordinal < byOrdinal.length() ? byOrdinal.get(ordinal) : null;
    }

    @Nullable
    Row row(int id) {
        int ordinal = Shards.ordinal(id);
        return ordinal >= 0 && ordinal < rows.length ? rows[ordinal] : null;
    }

    /** Call when a replica has been halted or resumed. */
    void reviewRow(int id) {
        HostedShard shard = get(id);
        rows[Shards.ordinal(id)] = shard == null || shard.isHalted() ? null : shard.row;
    }

    public List<HostedShard> all() {
        return all;
    }

    void add(HostedShard shard) {
        all.add(shard);
        byOrdinal.set(Shards.ordinal(shard.id), shard);
        reviewRow(shard.id);
    }

    void remove(HostedShard shard) {
        byOrdinal.set(Shards.ordinal(shard.id), null);
        all.remove(shard);
        reviewRow(shard.id);
    }
}
