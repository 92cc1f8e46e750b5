package dev.hawser.engine.replicas;

import dev.hawser.engine.liveness.Liveness;
import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.Shards;
import java.util.BitSet;
import java.util.List;

/**
 * Runs the replicas' timers. Looking at thousands of calm replicas would hold up appends for milliseconds, so they take
 * turns, and only one that is stirred or restless runs at every tick.
 */
public final class Timers implements Liveness.Affected {
    private static final int CALM_REPLICAS_PER_TICK = 512;

    private final Loop loop;
    private final ShardTable hosted;
    /** By ordinal. */
    private final BitSet restless = new BitSet();
    private long calmTurnAt;
    private int nextTurn;
    private int firstRestless;

    Timers(Loop loop, ShardTable hosted) {
        this.loop = loop;
        this.hosted = hosted;
        calmTurnAt = loop.now();
    }

    /** Returns whether an election wants the next tick soon. */
    public boolean tick() {
        if (loop.now() - calmTurnAt >= 0) {
            calmTurnAt = loop.now() + loop.settings.failureNanos() / 13;
            List<HostedShard> all = hosted.all();
            for (int i = Math.min(all.size(), CALM_REPLICAS_PER_TICK); i > 0; i--) {
                nextTurn = (nextTurn + 1) % all.size();
                stir(all.get(nextTurn).id);
            }
        }
        // Those that go first get the places for elections and hand-overs, so the start moves round.
        firstRestless = (firstRestless + CALM_REPLICAS_PER_TICK - 1) % hosted.ordinals();
        tickRestless(firstRestless, hosted.ordinals());
        tickRestless(0, firstRestless);
        return !restless.isEmpty();
    }

    private void tickRestless(int from, int to) {
        int[] ids = restless.get(from, to).stream().map(bit -> Shards.ofOrdinal(from + bit)).toArray();
        loop.prefetch.forEach(ids.length, i -> ids[i], i -> {
            HostedShard shard = hosted.get(ids[i]);
            restless.clear(Shards.ordinal(ids[i]));
            if (shard != null && shard.tick()) {
                stir(ids[i]);
            }
        });
    }

    /** Has a replica's timers run at the next tick. */
    @Override
    public void stir(int id) {
        restless.set(Shards.ordinal(id));
    }

    @Override
    public void stirAll() {
        hosted.all().forEach(shard -> stir(shard.id));
    }
}
