package dev.hawser.lab.bench;

import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Finds the longest time that any one shard had writes waiting and answered none. Thread-safe. */
final class Stalls {
    private static final class Shard {
        int waiting;
        long since;
    }

    private final Shard[] shards;
    private final AtomicLong longest = new AtomicLong();

    Stalls(int shardCount) {
        shards = Stream.generate(Shard::new).limit(shardCount).toArray(Shard[]::new);
    }

    /** Times are nanoseconds from the end of the warm-up; the part of a stall before that is left out. */
    void sent(int id, long due) {
        Shard shard = shards[id];
        synchronized (shard) {
            if (shard.waiting++ == 0) {
                shard.since = Math.max(shard.since, due);
            }
        }
    }

    /** @param progress whether the shard decided the write, as it has not when one is refused or times out */
    void ended(int id, long now, boolean progress) {
        Shard shard = shards[id];
        long stall;
        synchronized (shard) {
            shard.waiting--;
            stall = now - shard.since;
            if (progress) {
                shard.since = Math.max(shard.since, now);
            }
        }
        if (stall > longest.get()) {
            longest.accumulateAndGet(stall, Math::max);
        }
    }

    long longestNanos() {
        return longest.get();
    }
}
