package dev.hawser.node.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.engine.loop.MachineLoad;
import org.junit.jupiter.api.Test;

class ScanPaceTest {
    private static long restMillis(double pageMillis, double cores, double idle, double stolen) {
        return ScanPace.restNanos((long) (pageMillis * 1e6), new MachineLoad(cores, idle, stolen)) / 1_000_000;
    }

    @Test
    void aScanRestsOnlyWhileTheMachineIsShortOfTime() {
        assertEquals(0, restMillis(10, 1, 0.3, 0));
        assertEquals(323, restMillis(10, 1, 0, 0.2));
        assertEquals(92, restMillis(10, 1, 0.2, 0.05));
    }

    @Test
    void shortReadsNeverRestAndNoPageRestsForLong() {
        assertEquals(0, restMillis(1, 1, 0, 0.2));
        assertEquals(1000, restMillis(500, 1, 0, 0.2));
    }

    @Test
    void oneThreadOfALargeMachineIsWithinItsShareAlready() {
        assertEquals(73, restMillis(10, 4, 0, 0.2));
        assertEquals(0, restMillis(10, 64, 0, 0.2));
    }
}
