package dev.hawser.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class AppendPaceTest {
    private static final long MS = 1_000_000;

    private final AppendPace pace = new AppendPace(0);
    private long now;
    private long id;

    /** Sends appends together, has them answered, and returns the gap after the next small write. */
    private long gapAfter(int appends, long tookNanos) {
        long first = id + 1;
        for (int i = 0; i < appends; i++) {
            pace.sent(++id, now);
        }
        now += tookNanos;
        for (long each = id; each >= first; each--) {
            pace.replied(each, now);
        }
        pace.wrote(2048, now);
        return pace.waitNanos(now);
    }

    @Test
    void aFewCallersNeverWaitHoweverSlowTheNode() {
        assertEquals(0, gapAfter(1, 500 * MS));
        assertEquals(0, gapAfter(8, 500 * MS));
    }

    @Test
    void aBusyConnectionWaitsForASmallPartOfAnAppendsTime() {
        assertEquals(MS / 4, gapAfter(20, 2 * MS));
        assertEquals(2 * MS, gapAfter(20, 16 * MS));
        assertEquals(4 * MS, gapAfter(20, 5000 * MS));
    }

    @Test
    void theGapEndsWithTheLoad() {
        assertEquals(2 * MS, gapAfter(20, 16 * MS));
        assertEquals(0, gapAfter(1, 16 * MS));
    }

    @Test
    void aLargeWriteIsFollowedAtOnce() {
        gapAfter(20, 16 * MS);
        pace.wrote(1 << 20, now);
        assertEquals(0, pace.waitNanos(now));
    }
}
