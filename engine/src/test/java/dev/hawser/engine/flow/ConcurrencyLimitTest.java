package dev.hawser.engine.flow;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.engine.loop.Settings;
import org.junit.jupiter.api.Test;

class ConcurrencyLimitTest {
    private static final long MILLI = 1_000_000;

    private final ConcurrencyLimit concurrencyLimit = new ConcurrencyLimit(Settings.of(1, 600, 600_000, 4L << 30, 8),
            0);
    private final long most = concurrencyLimit.limit(0, 0);
    private long now;

    /** Passes tenths of a second in which the door is full and appends take these times. */
    private long pass(int periods, long... millis) {
        long limit = concurrencyLimit.limit(now, 0);
        for (int i = 0; i < periods; i++) {
            for (long took : millis) {
                concurrencyLimit.served(took * MILLI);
            }
            now += 100 * MILLI;
            limit = concurrencyLimit.limit(now, limit);
        }
        return limit;
    }

    @Test
    void aPauseOrAFailoverRefusesNothing() {
        pass(5, 3);
        assertEquals(most, pass(8));
        assertEquals(most, pass(12, 900));
        assertEquals(most, pass(20, 3, 900));
    }

    @Test
    void slowAppendsWithNoQueueLeaveRoomForAFailover() {
        pass(5, 3);
        for (int period = 0; period < 40; period++) {
            concurrencyLimit.served(30 * MILLI);
            now += 100 * MILLI;
            assertEquals(most, concurrencyLimit.limit(now, 500 << 10));
        }
        assertEquals(most, pass(8, 400));
    }

    @Test
    void aStandingQueueIsCutAndTheLimitReturnsAfterIt() {
        pass(5, 3);
        assertTrue(pass(20, 200) < most / 8);
        assertEquals(most, pass(50, 3));
    }

    @Test
    void lateAppendsShowWithinOnePeriodButOneAloneDoesNot() {
        pass(5, 3, 4, 80);
        assertFalse(concurrencyLimit.appendsAreLate());
        pass(1, 3, 80, 80);
        assertTrue(concurrencyLimit.appendsAreLate());
        pass(1, 3);
        assertFalse(concurrencyLimit.appendsAreLate());
    }

    @Test
    void aDiskThatStaysSlowBecomesTheNorm() {
        pass(5, 3);
        assertTrue(pass(20, 80) < most);
        assertEquals(most, pass(150, 80));
    }
}
