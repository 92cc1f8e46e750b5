package dev.hawser.engine.replicas;

import dev.hawser.engine.loop.Waits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** One replica's waits for its commit. A commit costs only what it wakes, however many wait for later ones. */
final class CommitWaits {
    private record Waiter(long index, long number, Waits.Wait pause) {}

    private final PriorityQueue<Waiter> byIndex = new PriorityQueue<>(2, Comparator.comparingLong(Waiter::index));
    private long added;

    void add(long index, Waits.Wait wait) {
        byIndex.add(new Waiter(index, added++, wait));
    }

    /** Removes those that a commit reaches, and returns them in the order in which they came. */
    List<Waits.Wait> takeThrough(long committed) {
        List<Waiter> due = new ArrayList<>();
        while (!byIndex.isEmpty() && byIndex.element().index <= committed) {
            due.add(byIndex.remove());
        }
        return due.stream().sorted(Comparator.comparingLong(Waiter::number)).map(Waiter::pause).toList();
    }

    void forgetEnded() {
        byIndex.removeIf(waiter -> waiter.pause.isOver());
    }

    boolean isEmpty() {
        return byIndex.isEmpty();
    }
}
