package dev.hawser.engine.replicas;

import dev.hawser.engine.liveness.SelfCheck;
import dev.hawser.protocol.Shards;

/** How many entries a second each replica here has lately committed. */
final class ShardRates {
    private final ShardTable hosted;
    /** By ordinal. */
    private final long[] commits;
    private final float[] rates;
    private long sampledAt;
    private double total;

    ShardRates(ShardTable hosted, long now) {
        this.hosted = hosted;
        commits = new long[hosted.ordinals()];
        rates = new float[hosted.ordinals()];
        sampledAt = now;
    }

    void sample(long now) {
        long elapsed = Math.max(1, now - sampledAt);
        double weight = Math.min(1, (double) elapsed / SelfCheck.ROOM_MEMORY_NANOS);
        sampledAt = now;
        total = 0;
        for (HostedShard shard : hosted.all()) {
            int at = Shards.ordinal(shard.id);
            // What a replica commits while it copies its history is no sign of load.
            long entries = shard.isAnswering() && commits[at] > 0 ? Math.max(0, shard.committed() - commits[at]) : 0;
            commits[at] = shard.isAnswering() ? shard.committed() : 0;
            rates[at] += (float) (weight * (entries * 1e9 / elapsed - rates[at]));
            total += rates[at];
        }
    }

    double of(int shard) {
        return rates[Shards.ordinal(shard)];
    }

    double total() {
        return total;
    }
}
