package dev.hawser.engine.requests;

import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.loop.Waits;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The feed requests that wait on one replica. It looks at each newly committed entry once, away from the loop, and wakes
 * only those that the entry may be for. To the replica it is one wait for a commit, and it exists only while somebody
 * waits. On the loop.
 */
final class FeedWaits {
    private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final class Waiter {
        Waits.@Nullable Wait pause;

        void wake() {
            Objects.requireNonNull(pause).wake();
        }
    }

    private final ShardSet set;
    private final Loop loop;
    private final HostedShard shard;
    private final Waiters<Waiter> waiters;
    private final Runnable onEnd;

    /** Begins after a committed index. Add the first waiter, and then call {@link #watch}. */
    FeedWaits(ShardSet set, HostedShard shard, long after, Runnable onEnd) {
        this.set = set;
        this.shard = shard;
        this.onEnd = onEnd;
        loop = set.loop;
        waiters = new Waiters<>(after);
    }

    /**
     * Waits for an entry of interest after an index. Either callback is given an index through which there is none. It also
     * wakes if the replica is dropped.
     */
    void await(Waiters.Interest interest, long after, long deadline, LongConsumer woken, LongConsumer expired) {
        Waiter waiter = new Waiter();
        if (waiters.add(waiter, interest, after)) {
            waiter.pause = set.waits.until(deadline, () -> woken.accept(leave(waiter, interest, after)),
                    () -> expired.accept(leave(waiter, interest, after)));
        } else {
            woken.accept(after);
        }
    }

    private long leave(Waiter waiter, Waiters.Interest interest, long after) {
        waiters.remove(waiter, interest);
        return Math.max(after, waiters.passed());
    }

    /** Goes on by itself until nobody waits. */
    void watch() {
        long committed = shard.committed();
        long after = waiters.passed();
        if (shard.isDropped() || waiters.isEmpty()) {
            end();
        } else if (committed <= after) {
            shard.awaitCommit(after + 1, loop.now() + IDLE_NANOS, this::watch, this::watch);
        } else {
            loop.platform.offload(false, () -> {
                Commit.Batch batch = Commit.read(loop.store, shard.id, after, committed, waiters::needsStreams);
                loop.post(() -> pass(batch));
            });
        }
    }

    private void pass(Commit.@Nullable Batch batch) {
        if (batch == null || shard.isDropped()) {
            // Each request meets the trouble in its own scan, which knows what to do about it.
            end();
        } else {
            waiters.pass(batch, loop.now(), Waiter::wake);
            watch();
        }
    }

    private void end() {
        onEnd.run();
        waiters.all().forEach(Waiter::wake);
    }
}
