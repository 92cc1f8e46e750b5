package dev.hawser.api;

import java.util.Arrays;

/**
 * Tells overload from a burst, for a node's queue and for a client's connection alike. A burst's backlog jumps and then
 * shrinks. Overload's has grown for two seconds, and is more than was served in them. Not thread-safe.
 */
public final class Overload {
    public static final long PERIOD_NANOS = 500_000_000;
    private static final int PERIODS = 4;
    private static final int FEW_REFUSALS = 32;

    private final long[] servedLately = new long[PERIODS];
    private int period;
    private long lastBacklog;
    private int growingPeriods;
    private int overflowingPeriods;

    /**
     * Takes one period's figures, in any one unit, and returns whether overload has now been shown anew.
     *
     * @param overflowed whether there was no room for some of the backlog
     */
    public boolean begins(long served, long backlog, boolean overflowed) {
        period = (period + 1) % PERIODS;
        servedLately[period] = served;
        // A period in which nothing is served is a failover or a pause, and says nothing of capacity.
        growingPeriods = served > 0 && (overflowed || backlog > lastBacklog) ? growingPeriods + 1 : 0;
        overflowingPeriods = served > 0 && overflowed ? overflowingPeriods + 1 : 0;
        lastBacklog = backlog;
        boolean begins = overflowingPeriods >= PERIODS
                || (growingPeriods >= PERIODS && backlog > Arrays.stream(servedLately).sum());
        if (begins) {
            growingPeriods = 0;
            overflowingPeriods = 0;
        }
        return begins;
    }

    /** Whether a period had next to nothing to refuse. */
    public static boolean hasEnded(long served, long refused) {
        return refused <= served / FEW_REFUSALS;
    }
}
