package dev.hawser.engine.loop;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.protocol.Urgency;
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What each kind of work gets of a core on which callers always queue. */
class LeastSharesTest {
    private static final long TURN_NANOS = 1_000_000;
    private static final int TURNS = 20_000;

    private final Budget budget = new Budget(Settings.of(1, 600, 600_000, 1L << 30, 1), new Counters(), 0);
    private final Map<Urgency, Double> shares = new EnumMap<>(Urgency.class);

    private void workForEver(Urgency urgency) {
        budget.await(urgency, () -> {
            shares.merge(urgency, (double) Budget.SLICE_NANOS / TURN_NANOS / TURNS, Double::sum);
            workForEver(urgency);
            return Budget.SLICE_NANOS;
        });
    }

    @Test
    void archivingThatIsBehindNeitherYieldsNorTakesFromTheIndex() {
        workForEver(Urgency.INDEX);
        workForEver(Urgency.MOVE);
        workForEver(Urgency.ARCHIVE);
        for (long now = TURN_NANOS; now <= TURNS * TURN_NANOS; now += TURN_NANOS) {
            budget.countLiveEntries(10);
            budget.observe(new MachineLoad(1, 0, 0), true, 0, now);
            budget.spend(now);
        }
        assertEquals(0.30, shares.get(Urgency.ARCHIVE), 0.005);
        assertEquals(0.10, shares.get(Urgency.INDEX), 0.005);
        assertEquals(0.02, shares.get(Urgency.MOVE), 0.005);
    }
}
