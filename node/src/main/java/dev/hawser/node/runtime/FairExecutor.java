package dev.hawser.node.runtime;

import dev.hawser.pools.Payer;
import dev.hawser.pools.RoundRobin;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;

/** Lets payers take turns on a pool of threads. None gets more than half of them, so a light one seldom waits at all. */
final class FairExecutor {
    private static final ThreadLocal<Payer> WHOSE_TURN = new ThreadLocal<>();

    /** Runs a task, and says when its payer may use that turn again. */
    interface Pace {
        Pace NONE = (_, work, rested) -> {
            try {
                work.run();
            } finally {
                rested.run();
            }
        };

        void run(Payer payer, Runnable work, Runnable rested);
    }

    private record Task(Payer payer, Runnable work) {}

    private final Executor pool;
    private final Pace pace;
    private final int threadsEach;
    private final RoundRobin<Task> waiting = new RoundRobin<>();
    private final Map<Payer, Integer> running = new HashMap<>();
    @SuppressWarnings("ThreadLocalUsage") // only the threads of its own pool set it
    private int idle;

    FairExecutor(Executor pool, int threads) {
        this(pool, threads, Pace.NONE);
    }

    FairExecutor(Executor pool, int threads, Pace pace) {
        this.pool = pool;
        this.pace = pace;
        threadsEach = Math.max(1, threads / 2);
        idle = threads;
    }

    /**
     * The queue is bounded by its callers: every task belongs to a reservation. A task that one of the payer's own tasks
     * gives is that work's next step, and goes first: behind the rest, what it needs would outlive several collections.
     */
    synchronized void execute(Payer payer, Runnable work) {
        if (payer.equals(WHOSE_TURN.get())) {
            waiting.addFirst(payer, new Task(payer, work));
        } else {
            waiting.add(payer, new Task(payer, work));
        }
        startNext();
    }

    /** The same, unless the payer already has so many tasks waiting. */
    synchronized boolean offer(Payer payer, Runnable work, int mostWaiting) {
        if (waiting.size(payer) >= mostWaiting) {
            return false;
        }
        execute(payer, work);
        return true;
    }

    private void startNext() {
        Task task = idle == 0 ? null : waiting.poll(payer -> running.getOrDefault(payer, 0) < threadsEach);
        if (task != null) {
            idle--;
            running.merge(task.payer(), 1, Integer::sum);
            pool.execute(() -> run(task));
        }
    }

    private void run(Task task) {
        WHOSE_TURN.set(task.payer());
        try {
            pace.run(task.payer(), task.work(), () -> rested(task.payer()));
        } finally {
            WHOSE_TURN.remove();
            threadIsFree();
        }
    }

    private synchronized void threadIsFree() {
        idle++;
        startNext();
    }

    private synchronized void rested(Payer payer) {
        running.computeIfPresent(payer, (_, count) -> count == 1 ? null : count - 1);
        startNext();
    }
}
