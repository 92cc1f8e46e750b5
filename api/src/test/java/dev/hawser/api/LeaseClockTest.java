package dev.hawser.api;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class LeaseClockTest {
    private static final long MILLI = 1_000_000;

    private long monotonic = -5 * MILLI;
    private long wall = 1_800_000_000_000L;
    private long descheduledMillis;
    private final LeaseClock clock = new LeaseClock(() -> monotonic, this::readWall);
    private final long start = clock.nanos();

    private long readWall() {
        run(descheduledMillis);
        descheduledMillis = 0;
        return wall;
    }

    private void run(long millis) {
        monotonic += millis * MILLI;
        wall += millis;
    }

    private long elapsedMillis() {
        return (clock.nanos() - start) / MILLI;
    }

    @Test
    void aSuspensionCountsEvenAfterTheWallClockWasSetBack() {
        run(100);
        wall -= 3_600_000;
        assertEquals(100, elapsedMillis());
        wall += 30_000;
        assertEquals(30_100, elapsedMillis());
        run(100);
        assertEquals(30_200, elapsedMillis());
    }

    @Test
    void shortSuspensionsAddUp() {
        for (int i = 0; i < 100; i++) {
            wall += 10;
            assertEquals(50L * ((i + 1) / 5), elapsedMillis());
        }
    }

    @Test
    void aThreadThatIsDescheduledBetweenTheTwoClocksGainsNoTime() {
        for (int i = 1; i <= 10; i++) {
            descheduledMillis = 500;
            assertEquals(500L * i, elapsedMillis());
        }
    }
}
