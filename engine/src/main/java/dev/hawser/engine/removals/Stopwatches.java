package dev.hawser.engine.removals;

import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Rulings;
import dev.hawser.protocol.log.Stopwatch;
import dev.hawser.protocol.log.TimeMarks;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Reads each shard's {@link Stopwatch}: what its log has, and what this node has measured since. On the loop. */
public final class Stopwatches {
    /** A clock may gain one part in this many. */
    private static final int DRIFT = 1000;
    private static final long LONGEST_DOUBT_MILLIS = TimeUnit.DAYS.toMillis(1);

    /** When this node first saw that the lapse at an index had committed. */
    private record Seen(Id128 history, long index, long atNanos) {}

    private final Loop loop;
    private final ClockJumps jumps;
    /** Only those that have been read. */
    private final Map<HostedShard, Seen> watched = new LinkedHashMap<>();

    public Stopwatches(Loop loop) {
        this.loop = loop;
        jumps = new ClockJumps(loop.platform);
    }

    /** The time until a lapse is noticed is lost. */
    public void tick() {
        jumps.look();
        watched.keySet().removeIf(HostedShard::isDropped);
        watched.keySet().forEach(shard -> read(shard, loop.store.rulings(shard.id).stopwatch()));
    }

    long read(HostedShard shard, Stopwatch committed) {
        Seen now = new Seen(shard.replica.log().committedHistory().id(), committed.times().lastIndex(),
                loop.platform.steadyNanos());
        Seen first = watched.merge(shard, now,
                (old, _) -> old.index == now.index && old.history.equals(now.history) ? old : now);
        long measured = TimeUnit.NANOSECONDS.toMillis(now.atNanos - first.atNanos);
        return committed.millis() + measured - measured / DRIFT;
    }

    /** The last index that is known to be so old, by the shard's time marks or by its stopwatch, or 0. */
    public long olderThan(long ageMillis, HostedShard shard) {
        return olderThan(ageMillis, shard, loop.platform.wallMillis());
    }

    boolean hasClockFallenBack(long patienceMillis) {
        return jumps.hasFallenBack(patienceMillis);
    }

    /** The same for an expiry. A clock that has jumped forward counts only once it has stayed so for a small part of the age. */
    long expiredBy(long ageMillis, HostedShard shard) {
        return olderThan(ageMillis, shard,
                jumps.wallMillis(Math.min(ageMillis / TimeMarks.PRECISION, LONGEST_DOUBT_MILLIS)));
    }

    private long olderThan(long ageMillis, HostedShard shard, long nowMillis) {
        Rulings rulings = loop.store.rulings(shard.id);
        Stopwatch stopwatch = rulings.stopwatch();
        return Math.max(rulings.times().committedBy(nowMillis - ageMillis),
                stopwatch.hasStarted() ? stopwatch.times().committedBy(read(shard, stopwatch) - ageMillis) : 0);
    }
}
