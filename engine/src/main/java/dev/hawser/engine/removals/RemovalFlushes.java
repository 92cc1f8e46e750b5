package dev.hawser.engine.removals;

import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/** Lets erasures wait until the archive has them. Those of one shard share a flush. On the loop. */
public final class RemovalFlushes {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record Flush(HostedShard shard, long term, long through, CompletableFuture<Void> done) {}

    private final ShardSet shards;
    private final Loop loop;
    private final IntFunction<CompletableFuture<Void>> flushShard;
    private final Map<Integer, Flush> newest = new HashMap<>();

    public RemovalFlushes(ShardSet shards, IntFunction<CompletableFuture<Void>> flushShard) {
        this.shards = shards;
        this.flushShard = flushShard;
        loop = shards.loop;
    }

    /** At the shard's leader, for a committed entry. Ends with one of the two callbacks. */
    public void await(HostedShard shard, long index, Runnable archived, Runnable notYet) {
        review(shard, shard.replica.term(), index, loop.now() + PATIENCE_NANOS, archived, notYet);
    }

    private void review(HostedShard shard, long term, long index, long deadline, Runnable archived, Runnable notYet) {
        Flush flush = newest.get(shard.id);
        if (flush != null
                && (!flush.shard.equals(shard) || flush.term != term || flush.done.isCompletedExceptionally())) {
            flush = null;
        }
        if (flush != null && flush.done.isDone() && flush.through >= index) {
            archived.run();
        } else if (shard.isDropped() || !shard.row.leadsIn(term) || loop.now() - deadline >= 0) {
            notYet.run();
        } else {
            if (flush == null || flush.done.isDone()) {
                newest.put(shard.id, new Flush(shard, term, shard.committed(), flushShard.apply(shard.id)));
            }
            Runnable again = () -> review(shard, term, index, deadline, archived, notYet);
            shards.waits.until(loop.now() + loop.timeouts.tick(true), again, again);
        }
    }
}
