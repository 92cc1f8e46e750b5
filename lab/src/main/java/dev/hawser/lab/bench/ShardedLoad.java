package dev.hawser.lab.bench;

import java.util.function.Supplier;

/**
 * A workload for a system that has logs but no tenants or streams: each operation's stream is its shard. As in a cluster,
 * tenants take consecutive shards, and a tenant's streams are spread over them.
 */
final class ShardedLoad implements Workload {
    private final Workload tenants;
    private final int[] widths;
    private final int[] firstShards;
    private final double[] shares;

    ShardedLoad(Workload tenants, int[] widths, int shardCount) {
        this.tenants = tenants;
        this.widths = widths;
        firstShards = new int[widths.length];
        shares = new double[shardCount];
        int next = 0;
        for (int tenant = 0; tenant < widths.length; tenant++) {
            firstShards[tenant] = next;
            for (int i = 0; i < widths[tenant]; i++, next = (next + 1) % shardCount) {
                shares[next] += tenants.shares()[tenant] / widths[tenant];
            }
        }
    }

    @Override
    public double[] shares() {
        return shares;
    }

    @Override
    public int streamCount() {
        return shares.length;
    }

    @Override
    public int tenantOf(int stream) {
        return stream;
    }

    @Override
    public long durationNanos() {
        return tenants.durationNanos();
    }

    @Override
    public double requestsPerSecond() {
        return tenants.requestsPerSecond();
    }

    @Override
    public boolean looksBack() {
        return false;
    }

    @Override
    public Supplier<Op> operations(long seed) {
        Supplier<Op> byStream = tenants.operations(seed);
        return () -> {
            Op op = byStream.get();
            int tenant = tenants.tenantOf(op.stream());
            int shard = (firstShards[tenant] + Math.floorMod(Payloads.mix(op.stream()), widths[tenant]))
                    % shares.length;
            return new Op(op.atNanos(), op.kind(), shard, op.bytes());
        };
    }
}
