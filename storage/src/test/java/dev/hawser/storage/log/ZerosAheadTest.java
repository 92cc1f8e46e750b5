package dev.hawser.storage.log;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.storage.StoreSettings;
import org.junit.jupiter.api.Test;

class ZerosAheadTest {
    private static final int KIB = 1 << 10;

    private final ZerosAhead zeros = new ZerosAhead(StoreSettings.forMemory(512 << 20), 4 * KIB);

    /** Returns the zeros for the last group of a second. */
    private long second(int groups, int groupBytes) {
        long last = 0;
        for (int i = 0; i < groups; i++) {
            last = zeros.after(groupBytes);
        }
        zeros.tick();
        return last;
    }

    @Test
    void anIdleLogTakesLittleRoom() {
        assertEquals(256 * KIB, second(1, 4 * KIB));
    }

    @Test
    void aNodeThatGathersLongerKeepsItsCheapSyncs() {
        assertEquals(768 * KIB, second(200, 24 * KIB));
        assertEquals(1024 * KIB, second(50, 96 * KIB));
    }

    @Test
    void aBusyLogIsWrittenOnceUntilItCalmsDown() {
        assertEquals(0, second(800, 64 * KIB));
        assertEquals(0, second(100, 4 * KIB));
        assertEquals(256 * KIB, second(100, 4 * KIB));
    }

    @Test
    void aLargeGroupTakesNone() {
        assertEquals(0, second(1, 512 * KIB));
    }
}
