package dev.hawser.engine.loop;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class WaitsTest {
    /** A look at the whole line for each wait would not end in time. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aWaitJoinsALongLineWithoutWalkingIt() {
        int waits = 1_000_000;
        Waits.Line line = new Waits.Line();
        AtomicInteger woken = new AtomicInteger();
        Runnable wake = woken::incrementAndGet;
        for (int i = 0; i < waits; i++) {
            line.add(new Waits.Wait(0, wake, () -> {}));
        }
        line.wakeAll();
        assertEquals(waits, woken.get());
    }
}
