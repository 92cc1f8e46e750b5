package dev.hawser.engine.removals;

import dev.hawser.directory.accounts.TenantRules;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.log.TimeMark;
import dev.hawser.protocol.log.TimeMarks;
import dev.hawser.storage.DamagedException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Says when a shard's leader makes a {@link TimeMark}: hourly while events come, so that a later retention finds their age, and
 * more often under a short one. On the loop.
 */
final class MarkSchedule {
    private static final long LONGEST_MILLIS = TimeUnit.HOURS.toMillis(1);
    private static final long SHORTEST_MILLIS = 1000;
    /** A member refuses a mark that is behind its own clock, so one is dated ahead, and further after each failure. */
    private static final long MOST_LEAD_MILLIS = TimeUnit.MINUTES.toMillis(5);
    private static final int ENTRIES_PER_SEARCH = 256;

    /** How far the entries after the newest mark have been read. */
    private record Search(long through, boolean endsAtEvents) {}

    private final Loop loop;
    private final long startedAt;
    private long intervalMillis = LONGEST_MILLIS;
    /** The same, by the tenants that have been noted since the last one. */
    private long nextIntervalMillis = LONGEST_MILLIS;
    private long leadMillis = SHORTEST_MILLIS;
    /** The index of the newest mark when one was last due. */
    private long triedAfter = -1;
    /** The wall clock less the monotonic one at that time. It changes when the clock is set. */
    private long clockOffset;
    private Search searched = new Search(0, false);
    private boolean searching;
    private long term;

    MarkSchedule(Loop loop) {
        this.loop = loop;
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
        boolean isDue = hasEventsAfter(shard, times.newest().through())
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

    /** Whether the newest mark lies in the future. It is not replaced: if the clocks are slow now, that would age events too soon. */
    static boolean isAhead(TimeMarks times, long nowMillis) {
        return times.newest().timeMillis() > nowMillis + Objections.LATEST_MARK_MILLIS;
    }

    /** Otherwise marks, the expiries that they cause and the archiving of both would keep an idle shard busy for ever. */
    private boolean hasEventsAfter(HostedShard shard, long marked) {
        if (term != shard.replica.term()) {
            // A recovery may have replaced the log since.
            term = shard.replica.term();
            searched = new Search(0, false);
        }
        boolean found = searched.endsAtEvents && searched.through > marked;
        long from = Math.max(marked, searched.through) + 1;
        long to = Math.min(shard.committed(), from + ENTRIES_PER_SEARCH);
        if (!found && from <= to && !searching) {
            searching = true;
            loop.offload(() -> search(shard.id, from, to), result -> {
                searching = false;
                searched = result;
            });
        }
        return found;
    }

    /** Away from the loop. An entry that has been trimmed, or is damaged, may have had events. */
    private Search search(int shard, long from, long to) {
        for (long index = from; index <= to; index++) {
            try {
                Entry entry = loop.store.entry(shard, index);
                if (entry == null || entry.body() instanceof EventsBody) {
                    return new Search(index, true);
                }
            } catch (DamagedException unknown) {
                return new Search(index, true);
            }
        }
        return new Search(to, false);
    }
}
