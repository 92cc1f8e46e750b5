package dev.hawser.engine.loop;

import java.util.ArrayDeque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Bounded waits on the loop. Each ends once: when it is woken, or else at its deadline. */
public final class Waits {
    /** One wait. */
    public static final class Wait {
        private final long deadline;
        private @Nullable Runnable woken;
        private @Nullable Runnable expired;

        public Wait(long deadline, Runnable woken, Runnable expired) {
            this.deadline = deadline;
            this.woken = woken;
            this.expired = expired;
        }

        public void wake() {
            end(woken);
        }

        public boolean isOver() {
            return woken == null;
        }

        private void end(@Nullable Runnable task) {
            // Letting go at once keeps finished requests' payloads out of the deadline queue.
            woken = null;
            expired = null;
            if (task != null) {
                task.run();
            }
        }
    }

    /** Waits for one thing, which end in about the order in which they began. */
    public static final class Line {
        private final Queue<Wait> waits = new ArrayDeque<>(0);

        public void add(Wait wait) {
            while (!waits.isEmpty() && waits.element().isOver()) {
                waits.remove();
            }
            waits.add(wait);
        }

        public boolean isEmpty() {
            return waits.isEmpty();
        }

        public void wakeAll() {
            if (!waits.isEmpty()) {
                List<Wait> waiting = List.copyOf(waits);
                waits.clear();
                waiting.forEach(Wait::wake);
            }
        }
    }

    private final Loop loop;
    private final PriorityQueue<Wait> byDeadline = new PriorityQueue<>((a, b) -> Long.signum(a.deadline - b.deadline));
    private int sweepAt = 1024;

    public Waits(Loop loop) {
        this.loop = loop;
    }

    public Wait until(long deadline, Runnable woken, Runnable expired) {
        Wait wait = new Wait(deadline, woken, expired);
        byDeadline.add(wait);
        return wait;
    }

    public void tick() {
        while (!byDeadline.isEmpty() && loop.now() - byDeadline.element().deadline >= 0) {
            Wait wait = byDeadline.remove();
            wait.end(wait.expired);
        }
        if (byDeadline.size() > sweepAt) {
            byDeadline.removeIf(Wait::isOver);
            sweepAt = Math.max(1024, byDeadline.size() * 2);
        }
    }
}
