package dev.hawser.engine.replicas;

import dev.hawser.protocol.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The replicas that this node holds, by shard. Only {@link ShardSet} changes it. */
public final class ShardTable {
    private final AtomicReferenceArray<@Nullable HostedShard> byOrdinal;
    private final List<HostedShard> all = new ArrayList<>();

    public ShardTable(int shardCount) {
        byOrdinal = new AtomicReferenceArray<>(Shards.ordinal(shardCount));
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

    public List<HostedShard> all() {
        return all;
    }

    void add(HostedShard shard) {
        all.add(shard);
        byOrdinal.set(Shards.ordinal(shard.id), shard);
    }

    void remove(HostedShard shard) {
        byOrdinal.set(Shards.ordinal(shard.id), null);
        all.remove(shard);
    }
}
