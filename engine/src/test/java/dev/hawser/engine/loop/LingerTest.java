package dev.hawser.engine.loop;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

/** A one-core node that stores 2,000 entries a second, where each leader flushes 200 times a second. */
class LingerTest {
    private static final long PAUSE_NANOS = 5_000_000;

    private static Linger afterASecond(int otherLeaders, boolean leads) {
        Linger linger = new Linger(Settings.of(1, 600, 600_000, 1L << 30, 1), 0);
        for (long tick = 1; tick <= 20; tick++) {
            for (int block = 0; block < 10 * otherLeaders; block++) {
                linger.tookBlock();
            }
            linger.observe(100 * tick, leads ? 10 * tick : 0, 50_000_000 * tick);
        }
        return linger;
    }

    @Test
    void aLoneLeaderGathersAndSendsBeforeItSyncs() {
        assertEquals(PAUSE_NANOS, afterASecond(0, true).lingerNanos());
        assertFalse(afterASecond(0, true).syncsFirst());
    }

    @Test
    void aFollowerWaitsOnlyIfItHasSeveralLeaders() {
        assertEquals(0, afterASecond(1, false).lingerNanos());
        assertEquals(PAUSE_NANOS, afterASecond(2, false).lingerNanos());
    }

    @Test
    void oneOfSeveralLeadersSyncsFirstSoThatItsAcksGoWithItsEntries() {
        assertEquals(PAUSE_NANOS, afterASecond(1, true).lingerNanos());
        assertTrue(afterASecond(1, true).syncsFirst());
    }

    @Test
    void aCatchUpIsStillGathered() {
        assertEquals(PAUSE_NANOS, afterASecond(0, false).lingerNanos());
    }
}
