package dev.hawser.engine.flow;

/**
 * Holds a leader's appends to the rate at which it archives, once a working archive has fallen too far behind them. Each volume earns
 * credit, which appends spend evenly over the next few seconds. Slowing them cannot help an archive that has stopped, so what gathers
 * meanwhile is tolerated for as long as it then shrinks. Appends are also held to the room on disks whose trims are behind. On the loop.
 */
public final class ArchivePace {
    private static final double SECOND_NANOS = 1e9;
    private static final long STOPPED_NANOS = 20_000_000_000L;
    /** Appends get a little less than is archived, so that the backlog shrinks. */
    private static final double EARNED_PART = 0.9;
    private static final int SPENT_IN_SECONDS = 5;
    /** The pace begins once the backlog has grown by this part of the slack from one volume to a later one. */
    private static final int GROWTH_PARTS = 8;
    /** Several leaders spend the same room, and trims give it back in large steps. */
    private static final int ROOM_LASTS_SECONDS = 60;
    private static final long LEAST_BYTES_A_SECOND = 256 << 10;
    /** It takes a few reviews to see a backlog. So even an archive that keeps up allows only one slack a second, or this. */
    private static final long LEAST_TOP_BYTES_A_SECOND = 64 << 20;
    /** An append is small if it takes no longer at the pace. */
    private static final long SMALL_NANOS = 250_000_000;
    /** Small appends that pass a debt get this part of the pace, so the debt still shrinks. */
    private static final int PASSING_PARTS = 2;
    /** Unused time is kept for about two of the loop's ticks. */
    private static final long SAVED_NANOS = 200_000_000;
    private static final long REMEMBERED_NANOS = 30_000_000_000L;

    private long slack;
    private long tolerated;
    private long credit;
    private boolean isBehind;
    private boolean hasArchived;
    /** The least backlog that a volume has left since it passed the slack. A store that hangs fails no call at first, but leaves none. */
    private long leastExcess = Long.MAX_VALUE;
    private long room = Long.MAX_VALUE;
    private long archivedAt;
    private long nextAt;
    private long nextPassAt;
    private long heldAt;

    ArchivePace(long now) {
        archivedAt = now - STOPPED_NANOS;
        heldAt = now - REMEMBERED_NANOS;
        nextAt = now - SAVED_NANOS;
        nextPassAt = now;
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
        long due = backlog - stuck;
        if (due <= tolerated + slack) {
            isBehind = false;
            leastExcess = Long.MAX_VALUE;
        } else if (hasArchived) {
            leastExcess = Math.min(leastExcess, due);
            isBehind |= due - leastExcess > slack / GROWTH_PARTS;
        }
        hasArchived = false;
        credit = isBehind ? credit : slack;
        nextAt = isSlowed() ? nextAt : now - SAVED_NANOS;
    }

    /** Takes what is left of the disks that commits need, or {@link Long#MAX_VALUE} if those are not filling */
    public void setRoom(long bytes) {
        room = bytes;
    }

    private boolean isSlowed() {
        return isBehind || room != Long.MAX_VALUE;
    }

    /** A node without an archive has no slack. */
    private boolean paces() {
        return slack > 0 || isSlowed();
    }

    public void archived(long bytes, long now) {
        archivedAt = now;
        hasArchived = true;
        credit = Math.min(slack, credit + (long) (EARNED_PART * bytes));
    }

    /** Whether an append has lately had to wait for the archive. */
    public boolean holdsBack(long now) {
        return now - heldAt < REMEMBERED_NANOS;
    }

    /** For an append of this size, which waits if not. An append pays afterwards, so small ones may pass the debt of a large one. */
    boolean allows(long bytes, long now) {
        boolean holds = isInDebt(now) && (costNanos(bytes) > SMALL_NANOS || now - nextPassAt < 0);
        heldAt = holds && isSlowed() ? now : heldAt;
        return !holds;
    }

    boolean isInDebt(long now) {
        return paces() && now - nextAt < 0;
    }

    void proposed(long bytes, long now) {
        if (paces()) {
            long cost = costNanos(bytes);
            nextPassAt = isInDebt(now) ? after(nextPassAt, PASSING_PARTS * cost, now) : nextPassAt;
            nextAt = after(nextAt, cost, now);
            credit = Math.max(0, credit - bytes);
        }
    }

    private long costNanos(long bytes) {
        long ofArchive = isBehind ? credit / SPENT_IN_SECONDS : Math.max(slack, LEAST_TOP_BYTES_A_SECOND);
        return (long) (bytes * SECOND_NANOS
                / Math.max(LEAST_BYTES_A_SECOND, Math.min(ofArchive, room / ROOM_LASTS_SECONDS)));
    }

    private static long after(long paidUntil, long cost, long now) {
        return now + Math.max(paidUntil - now, -SAVED_NANOS) + cost;
    }
}
