package dev.hawser.engine.removals;

import dev.hawser.directory.accounts.TenantRules;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.protocol.log.TimeMark;
import dev.hawser.protocol.log.TimeMarks;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Says when a shard's leader makes a {@link TimeMark}: hourly while events come, so that a later retention finds their age, and
 * more often under a short one. On the loop.
 */
final class MarkSchedule {
    static final long LONGEST_MILLIS = TimeUnit.HOURS.toMillis(1);
    private static final long SHORTEST_MILLIS = 1000;
    /** A member refuses a mark that is behind its own clock, so one is dated ahead, and further after each failure. */
    private static final long MOST_LEAD_MILLIS = TimeUnit.MINUTES.toMillis(5);
    /** A leader that has come to this lead has failed four times. */
    private static final long FAILING_LEAD_MILLIS = 16 * SHORTEST_MILLIS;

    private final Loop loop;
    private final EventSearch events;
    private final long startedAt;
    private long intervalMillis = LONGEST_MILLIS;
    /** The same, by the tenants that have been noted since the last one. */
    private long nextIntervalMillis = LONGEST_MILLIS;
    private long leadMillis = SHORTEST_MILLIS;
    /** The index of the newest mark when one was last due. */
    private long triedAfter = -1;
    /** The wall clock less the monotonic one at that time. It changes when the clock is set. */
    private long clockOffset;

    MarkSchedule(Loop loop) {
        this.loop = loop;
        events = new EventSearch(loop);
        startedAt = loop.now();
    }

    /** Takes the rules of each of the shard's tenants in turn, over and over. */
    void note(TenantRules rules, boolean isLast) {
        for (TenantRules.MaxAge maxAge : rules.maxAges()) {
            nextIntervalMillis = Math.clamp(maxAge.millis() / TimeMarks.PRECISION, SHORTEST_MILLIS, nextIntervalMillis);
        }
        intervalMillis = isLast ? nextIntervalMillis : Math.min(intervalMillis, nextIntervalMillis);
        if (isLast) {
            nextIntervalMillis = LONGEST_MILLIS;
        }
    }

    @Nullable
    TimeMark due(HostedShard shard) {
        TimeMarks times = loop.store.rulings(shard.id).times();
        long nowMillis = loop.platform.wallMillis();
        long sinceMillis = times.marks().isEmpty()
                ? TimeUnit.NANOSECONDS.toMillis(loop.now() - startedAt)
                : nowMillis - times.newest().timeMillis();
        boolean isFirstWanted = times.marks().isEmpty() && intervalMillis < LONGEST_MILLIS;
        // The search goes on between marks, so that it sees entries before they are trimmed.
        boolean isDue = events.hasAnyAfter(shard, times.newest().through())
                && (sinceMillis >= intervalMillis || isFirstWanted);
        if (!isDue) {
            return null;
        }
        long offset = nowMillis - TimeUnit.NANOSECONDS.toMillis(loop.now() - startedAt);
        boolean failedByThisClock = triedAfter == times.lastIndex() && Math.abs(offset - clockOffset) < SHORTEST_MILLIS;
        leadMillis = failedByThisClock ? Math.min(2 * leadMillis, MOST_LEAD_MILLIS) : SHORTEST_MILLIS;
        triedAfter = times.lastIndex();
        clockOffset = offset;
        return new TimeMark(shard.committed(), nowMillis + leadMillis);
    }

    long intervalMillis() {
        return intervalMillis;
    }

    /**
     * Whether the others refuse this leader's marks, or the newest lies in its future. That one is not replaced: if the clocks are
     * slow now, events would age too soon.
     */
    boolean isStuck(HostedShard shard) {
        TimeMarks times = loop.store.rulings(shard.id).times();
        return (triedAfter == times.lastIndex() && leadMillis >= FAILING_LEAD_MILLIS)
                || times.newest().timeMillis() > loop.platform.wallMillis() + leadMillis + SHORTEST_MILLIS;
    }

    /** Whether the newest mark lies further in the future than a member would approve. */
    static boolean isAhead(TimeMarks times, long nowMillis) {
        return times.newest().timeMillis() > nowMillis + Objections.LATEST_MARK_MILLIS;
    }
}
