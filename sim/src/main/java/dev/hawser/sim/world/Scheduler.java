package dev.hawser.sim.world;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time. Events run one at a time, in order of time and then of scheduling. */
public final class Scheduler {
    public static final long MICRO = 1000;
    public static final long MILLI = 1000 * MICRO;
    public static final long SECOND = 1000 * MILLI;

    private record Due(long at, long serial, Runnable task) implements Comparable<Due> {
        @Override
        public int compareTo(Due other) {
            return at != other.at ? Long.compare(at, other.at) : Long.compare(serial, other.serial);
        }
    }

    private final PriorityQueue<Due> queue = new PriorityQueue<>();
    private long now;
    private long serial;

    public long now() {
        return now;
    }

    /** How many events have been scheduled. */
    public long events() {
        return serial;
    }

    public void after(long nanos, Runnable task) {
        queue.add(new Due(now + nanos, serial++, task));
    }

    public void run(long nanos) {
        runUntil(() -> false, nanos);
    }

    /** Looks at the condition after every event, and returns whether it came true within the time. */
    public boolean runUntil(BooleanSupplier condition, long nanos) {
        long deadline = now + nanos;
        while (!condition.getAsBoolean()) {
            if (queue.isEmpty() || queue.element().at > deadline) {
                now = deadline;
                return false;
            }
            Due due = queue.remove();
            now = due.at;
            due.task.run();
        }
        return true;
    }
}
