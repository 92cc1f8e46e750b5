package dev.hawser.lab.bench;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/** Finds the longest time that any one shard had writes waiting and answered none. Thread-safe. */
final class Stalls {
    /** @param second in which it began */
    record Stall(int second, int shard, long ms) {
        static final BinaryOperator<Stall> LONGER = BinaryOperator.maxBy(Comparator.comparingLong(Stall::ms));
    }

    private static final long MILLISECOND = 1_000_000;
    private static final long NOTABLE_NANOS = 250 * MILLISECOND;

    private static final class Shard {
        int waiting;
        long since;
    }

    private final Shard[] shards;
    private final AtomicLong longest = new AtomicLong();
    private final Map<Integer, Stall> bySecond = new ConcurrentSkipListMap<>();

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
        if (stall >= NOTABLE_NANOS) {
            int second = (int) ((now - stall) / Recorder.SECOND);
            bySecond.merge(second, new Stall(second, id, stall / MILLISECOND), Stall.LONGER);
        }
        if (stall > longest.get()) {
            longest.accumulateAndGet(stall, Math::max);
        }
    }

    /** The longest of each second that had one of a quarter of a second or more. */
    List<Stall> notable() {
        return List.copyOf(bySecond.values());
    }

    long longestNanos() {
        return longest.get();
    }
}
