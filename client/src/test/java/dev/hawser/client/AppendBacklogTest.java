package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

/** A connection to a node that reads and acknowledges a fixed number of appends a millisecond, in order. */
class AppendBacklogTest {
    private static final long MILLI = 1_000_000;

    private record Sent(long place, long at) {}

    private final AppendBacklog backlog = new AppendBacklog(0);
    private final ArrayDeque<Sent> sent = new ArrayDeque<>();
    private long now;
    private long delay;
    private int served;
    private int refused;

    private void run(int millis, int offered, int capacity) {
        for (int i = 0; i < millis; i++) {
            now += MILLI;
            for (int n = 0; n < capacity && !sent.isEmpty() && now - sent.peek().at() >= delay; n++) {
                Sent append = sent.remove();
                backlog.remove();
                backlog.acknowledged(append.place(), append.at(), now);
                served++;
            }
            for (int n = 0; n < offered; n++) {
                if (backlog.admits(now)) {
                    sent.add(new Sent(backlog.add(), now));
                } else {
                    refused++;
                }
            }
        }
    }

    @Test
    void aPauseABurstOrASlowSpellRefusesNothing() {
        run(1000, 4, 5);
        run(3000, 4, 0);
        run(13_000, 4, 5);
        run(1, 15_000, 5);
        run(16_000, 4, 5);
        run(3000, 4, 3);
        run(4000, 4, 5);
        assertEquals(0, refused);
    }

    @Test
    void overloadIsRefusedWhileTheNodeStaysBusyAndLeavesNothingBehind() {
        run(10_000, 10, 5);
        assertTrue(served > 10_000 * 5 * 0.99, "served " + served);
        assertTrue(sent.size() <= 300 * 5, sent.size() + " wait");
        int before = refused;
        run(1500, 2, 5);
        assertEquals(2, sent.size());
        run(1, 5000, 5);
        assertEquals(before, refused);
    }

    @Test
    void appendsThatTheNodeHoldsBackDoNotCloseTheConnectionToOthers() {
        run(8000, 10, 5);
        for (int held = 0; held < 5000; held++) {
            backlog.add();
        }
        sent.add(new Sent(backlog.add(), now));
        int before = served;
        run(3000, 10, 5);
        assertTrue(served - before > 3000 * 5 * 0.95, "served " + (served - before));
    }

    @Test
    void sheddingEndsOnAPathThatIsOnlyLong() {
        delay = 600 * MILLI;
        run(6000, 10, 5);
        assertTrue(refused > 0);
        run(20_000, 2, 5);
        int before = refused;
        run(5000, 2, 5);
        assertEquals(before, refused);
    }

    @Test
    void aBacklogThatOtherAppendsOvertakeIsLeftToTheNode() {
        for (int i = 0; i < 100; i++) {
            run(100, 10, 5);
            backlog.acknowledged(0, now - 5 * MILLI, now);
        }
        assertEquals(0, refused);
    }
}
