package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import com.sun.management.ThreadMXBean;
import dev.hawser.engine.requests.Commit;
import dev.hawser.engine.requests.Waiters;
import dev.hawser.sim.world.Dice;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A simulated task takes no time, so no entry commits between a feed's scan and its wait. Here any number can. */
class WaitersTest {
    private static final List<String> STREAMS = List.of("a", "ab", "abc", "b", "ba");

    private record Waiter(int id, Waiters.Interest interest, long after) {}

    private final Dice dice = new Dice(1);
    private final List<Commit> log = new ArrayList<>();
    private final List<Waiter> waiting = new ArrayList<>();
    private final Waiters<Waiter> waiters = new Waiters<>(0);
    private long skipped;

    @Test
    void nobodyIsTakenPastAnEntryOfItsOwn() {
        Commit.Batch read = null;
        for (int step = 0; step < 100_000; step++) {
            switch (dice.nextInt(4)) {
                case 0 -> log.add(new Commit(log.size() + 1, dice.among(1, 2, 3),
                        List.of(dice.pick(STREAMS), dice.pick(STREAMS))));
                case 1 -> arrive(step);
                case 2 -> waiting.stream().findFirst().filter(_ -> dice.oneIn(4)).ifPresent(this::leave);
                default -> {
                    if (read != null) {
                        waiters.pass(read, 20 * MILLI * step, this::leave);
                    }
                    read = new Commit.Batch(log.stream().skip(waiters.passed()).map(
                            commit -> waiters.needsStreams(commit.owner())
                                    ? commit
                                    : new Commit(commit.index(), commit.owner(), null))
                            .toList(), log.size());
                }
            }
        }
        assertTrue(skipped > 10_000, "only " + skipped + " entries were skipped");
    }

    /** This work is on the loop, and memory is its one measure that a busy machine leaves alone. */
    @Test
    void prefixesOfManyLengthsThatDoNotMatchCostLittle() {
        for (int length = 1; length <= 250; length++) {
            Waiters.Interest interest = new Waiters.Interest(1, "p".repeat(length), false);
            assertTrue(waiters.add(new Waiter(length, interest, 0), interest, 0));
        }
        Commit commit = new Commit(1, 1, IntStream.range(0, 100).mapToObj(i -> "s".repeat(250) + i).toList());
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        waiters.pass(new Commit.Batch(List.of(commit), 1), 0, _ -> fail("none of them is for it"));
        long bytes = threads.getCurrentThreadAllocatedBytes() - before;
        assertTrue(bytes < 3 << 20, bytes + " bytes");
    }

    private void arrive(int id) {
        Waiters.Interest interest = dice.oneIn(4)
                ? new Waiters.Interest(dice.among(1, 2), "", false)
                : new Waiters.Interest(dice.among(0, 1, 1, 2, 2), dice.pick(STREAMS), dice.nextBoolean());
        Waiter waiter = new Waiter(id, interest, Math.max(0, log.size() - dice.among(0, 1, 3, 8)));
        if (waiters.add(waiter, interest, waiter.after)) {
            waiting.add(waiter);
        }
    }

    private void leave(Waiter waiter) {
        waiting.remove(waiter);
        waiters.remove(waiter, waiter.interest);
        Waiters.Interest interest = waiter.interest;
        for (long before = waiter.after; before < waiters.passed(); before++, skipped++) {
            Commit commit = log.get((int) before);
            assertFalse((interest.owner() == Waiters.ALL_TENANTS || interest.owner() == commit.owner())
                    && commit.streams().stream()
                            .anyMatch(name -> name.matches(interest.name() + (interest.exact() ? "" : ".*"))),
                    () -> waiter + " skips " + commit);
        }
    }
}
