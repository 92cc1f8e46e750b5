package dev.hawser.client;

/**
 * How many of the calls to one node may be sent to a second. Each node has its own, because the second is in the same replica
 * set: a share of all a client's calls would double the load of one slow set among many. journal/stable-under-strain.md has the runs.
 */
final class HedgeBudget {
    /** So many calls earn one hedge. */
    private static final int CALLS_PER_HEDGE = 20;
    /** Beyond the first hedge, savings last about this long. Many quiet clients would otherwise spend theirs together. */
    private static final double SAVED_NANOS = 1e9;

    private double calls = CALLS_PER_HEDGE;
    private long earnedAt;

    HedgeBudget(long now) {
        earnedAt = now;
    }

    void earn(long now) {
        calls += 1 - Math.max(0, calls - CALLS_PER_HEDGE) * Math.min(1, (now - earnedAt) / SAVED_NANOS);
        earnedAt = now;
    }

    boolean spend() {
        boolean has = calls >= CALLS_PER_HEDGE;
        calls -= has ? CALLS_PER_HEDGE : 0;
        return has;
    }
}
