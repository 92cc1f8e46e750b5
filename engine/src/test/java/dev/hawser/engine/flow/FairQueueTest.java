package dev.hawser.engine.flow;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.protocol.ids.Id128;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The queue in front of a pipe that takes 3 ms, and carries 50 KB a millisecond. The target is 10 ms. */
class FairQueueTest {
    private static final long MILLI = 1_000_000;
    private static final int BYTES = 10_000;
    private static final int CARRIED_A_MILLI = 5;
    private static final Id128 HEAVY = new Id128(1, 1);
    private static final Id128 LIGHT = new Id128(2, 2);

    private record Proposal(Id128 tenant, int number, long at) {}

    private final ArrayDeque<Runnable> later = new ArrayDeque<>();
    private final ArrayDeque<Proposal> pipe = new ArrayDeque<>();
    private final List<Integer> heavyCommits = new ArrayList<>();
    private long now;
    private final FairQueue queue = new FairQueue(() -> now, () -> 10 * MILLI, later::add);
    private long longestLightWait;
    private int submitted;

    private void submit(Id128 tenant) {
        int number = submitted++;
        queue.submit(tenant, () -> {
            queue.proposed(tenant, BYTES);
            pipe.add(new Proposal(tenant, number, now));
        });
    }

    private void run(int millis, int heavyEach, int lightEach) {
        for (int i = 0; i < millis; i++) {
            now += MILLI;
            for (int n = 0; n < CARRIED_A_MILLI && !pipe.isEmpty() && now - pipe.peek().at >= 3 * MILLI; n++) {
                commit(pipe.remove());
            }
            while (!later.isEmpty()) {
                later.remove().run();
            }
            IntStream.range(0, lightEach).forEach(_ -> submit(LIGHT));
            IntStream.range(0, heavyEach).forEach(_ -> submit(HEAVY));
            if (i % 1000 == 0) {
                queue.eachSecond();
            }
        }
    }

    private void commit(Proposal proposal) {
        queue.ended(proposal.tenant, BYTES, now - proposal.at);
        if (proposal.tenant.equals(HEAVY)) {
            heavyCommits.add(proposal.number);
        } else {
            longestLightWait = Math.max(longestLightWait, now - proposal.at);
        }
    }

    @Test
    void aFloodWaitsInOrderAndGetsWhatItsNeighbourLeaves() {
        run(3000, 12, 1);
        assertTrue(longestLightWait <= 15 * MILLI, "waited " + longestLightWait);
        assertTrue(heavyCommits.size() > 3000 * (CARRIED_A_MILLI - 1) * 0.98, "served " + heavyCommits.size());
        run(6000, 0, 1);
        assertEquals(3000 * 12, heavyCommits.size());
        assertEquals(heavyCommits.stream().sorted().toList(), heavyCommits);
    }

    @Test
    void aTenantThatIsAloneIsNotHeldBack() {
        run(100, 12, 0);
        assertEquals(submitted, pipe.size() + heavyCommits.size());
    }
}
