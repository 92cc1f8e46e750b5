package dev.hawser.transport;

import java.util.concurrent.TimeUnit;

/**
 * Spaces a busy connection's writes, so that its appends share packets. A packet costs a small node more than the append
 * in it, and that append will wait for the node's next flush anyway. One append at a time is timed, and the gap is a small
 * part of its time. A connection with few appends under way has no gap. journal/small-nodes.md has the measurements.
 */
final class AppendPace {
    /** So many gaps fit in an append's time. With fewer appends than that, most would still leave alone. */
    private static final int GAPS_PER_APPEND = 8;
    private static final long LONGEST_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    /** A larger write costs more for its bytes than for its packet. */
    private static final int SMALL_WRITE_BYTES = 32 << 10;

    private boolean timing;
    private long timedId;
    private long timedSince;
    private int sentMeanwhile;
    private long gapNanos;
    private volatile long nextWriteAt;

    AppendPace(long now) {
        nextWriteAt = now;
    }

    /** How long an append should wait for others, if that is positive. From any thread; the rest is for the event loop. */
    long waitNanos(long now) {
        return nextWriteAt - now;
    }

    void sent(long id, long now) {
        if (timing) {
            sentMeanwhile++;
        } else {
            timing = true;
            timedId = id;
            timedSince = now;
            sentMeanwhile = 0;
        }
    }

    void wrote(int bytes, long now) {
        nextWriteAt = bytes <= SMALL_WRITE_BYTES ? now + gapNanos : now;
    }

    void replied(long id, long now) {
        if (timing && id == timedId) {
            timing = false;
            gapNanos = sentMeanwhile < GAPS_PER_APPEND
                    ? 0
                    : Math.min(LONGEST_GAP_NANOS, (now - timedSince) / GAPS_PER_APPEND);
        }
    }
}
