package dev.hawser.engine.flow;

/**
 * Holds a leader's appends to the rate at which it archives, once a working archive has fallen too far behind them. Each volume earns
 * credit, which appends spend evenly over the next few seconds. Slowing them cannot help an archive that has stopped, so what gathers
 * meanwhile is tolerated for as long as it then shrinks. On the loop.
 */
public final class ArchivePace {
    private static final double SECOND_NANOS = 1e9;
    private static final long STOPPED_NANOS = 20_000_000_000L;
    /** Appends get a little less than is archived, so that the backlog shrinks. */
    private static final double EARNED_PART = 0.9;
    private static final int SPENT_IN_SECONDS = 5;
    /** So that the largest append holds up the next for less than that may wait. */
    private static final long LEAST_BYTES_A_SECOND = 256 << 10;
    /** Unused time is kept for about two of the loop's ticks. */
    private static final long SAVED_NANOS = 200_000_000;
    private static final long REMEMBERED_NANOS = 30_000_000_000L;

    private long slack;
    private long tolerated;
    private long credit;
    private boolean isBehind;
    private long archivedAt;
    private long nextAt;
    private long heldAt;

    ArchivePace(long now) {
        archivedAt = now - STOPPED_NANOS;
        heldAt = now - REMEMBERED_NANOS;
    }

    /**
     * Call about once a second.
     *
     * @param backlog the bytes that are due to be archived
     * @param stuck those of them that wait for more than their turn
     * @param slackBytes by how much that may grow before appends are paced, and by how much more as they slow down
     */
    public void review(long backlog, long stuck, long slackBytes, boolean storeIsDown, long now) {
        slack = slackBytes;
        tolerated = storeIsDown || now - archivedAt >= STOPPED_NANOS ? backlog : Math.min(tolerated, backlog);
        isBehind = backlog - stuck > tolerated + slack;
        if (!isBehind) {
            credit = slack;
            nextAt = now;
        }
    }

    public void archived(long bytes, long now) {
        archivedAt = now;
        credit = Math.min(slack, credit + (long) (EARNED_PART * bytes));
    }

    /** Whether an append has lately had to wait for the archive. */
    public boolean holdsBack(long now) {
        return now - heldAt < REMEMBERED_NANOS;
    }

    /** For an append that waits if not. */
    boolean allows(long now) {
        boolean holds = isBehind && now - nextAt < 0;
        heldAt = holds ? now : heldAt;
        return !holds;
    }

    void proposed(long bytes, long now) {
        if (isBehind) {
            long rate = Math.max(LEAST_BYTES_A_SECOND, credit / SPENT_IN_SECONDS);
            nextAt = now + Math.max(nextAt - now, -SAVED_NANOS) + (long) (bytes * SECOND_NANOS / rate);
            credit = Math.max(0, credit - bytes);
        }
    }
}
