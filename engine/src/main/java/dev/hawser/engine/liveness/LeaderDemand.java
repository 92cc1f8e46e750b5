package dev.hawser.engine.liveness;

import dev.hawser.engine.loop.Settings;
import dev.hawser.protocol.Shards;

/**
 * How many leaders this node asks its replica sets to have: so many that it could be one of them. It goes by all that
 * the node stores, which does not depend on who leads, so a hand-over never changes the answer.
 */
public final class LeaderDemand {
    /** A leader's shards fail over to one member, which should win them all in a single batch of elections. */
    private static final int SHARDS_PER_LEADER = 128;
    /** An entry costs a leader about as much as this many bytes of it do. */
    private static final int ENTRY_WEIGHT = 4096;
    private static final int STANDARD_WEIGHT = ENTRY_WEIGHT + 2300;
    private static final long PERIOD_NANOS = 1_000_000_000;
    /** A leader is dropped once the others could have carried this much more than the load for a minute. */
    private static final double HEADROOM = 1.25;
    private static final int QUIET_PERIODS = 60;

    private final long leaderRate;
    private long weight;
    private long periodStart;
    private double lastRate;
    private double rateBefore;
    private int quietPeriods;
    private int forLoad = 1;

    public LeaderDemand(Settings settings, long now) {
        leaderRate = settings.leaderRate();
        periodStart = now;
    }

    /** Counts an entry that came with its leader's flush. A catch-up is no sign of load. */
    public void stored(int entries, int bytes) {
        weight += weight(entries, bytes);
    }

    static long weight(int entries, int bytes) {
        return (long) entries * ENTRY_WEIGHT + bytes;
    }

    /** Call it several times a second. */
    public int leadersWanted(int hostedShards, long now) {
        if (leaderRate == 0) {
            return Shards.MAX_MEMBERS;
        }
        if (now - periodStart >= PERIOD_NANOS) {
            review(weight * 1e9 / STANDARD_WEIGHT / (now - periodStart));
            weight = 0;
            periodStart = now;
        }
        return Math.clamp(Math.ceilDiv(hostedShards, SHARDS_PER_LEADER), forLoad, Shards.MAX_MEMBERS);
    }

    private void review(double rate) {
        // It takes three periods, since the retries after a failover can straddle two.
        int needed = leadersFor(Math.min(rate, Math.min(lastRate, rateBefore)));
        rateBefore = lastRate;
        lastRate = rate;
        quietPeriods = leadersFor(rate * HEADROOM) < forLoad ? quietPeriods + 1 : 0;
        if (quietPeriods == QUIET_PERIODS) {
            quietPeriods = 0;
            forLoad--;
        }
        forLoad = Math.max(forLoad, needed);
    }

    private int leadersFor(double rate) {
        return Math.clamp((long) Math.ceil(rate / leaderRate), 1, Shards.MAX_MEMBERS);
    }
}
