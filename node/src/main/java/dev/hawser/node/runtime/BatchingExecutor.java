package dev.hawser.node.runtime;

import dev.hawser.transport.WakeBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/**
 * Hands short tasks to a pool in groups, one {@link WakeBatch}'s at a time, so that they share wake-ups and packets.
 */
final class BatchingExecutor implements Executor {
    /** A task that waits for the disk holds up the rest of its group. */
    private static final int GROUP = 16;

    private final Executor pool;
    private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
    private final Runnable dispatch = this::dispatch;

    BatchingExecutor(Executor pool) {
        this.pool = pool;
    }

    @Override
    public void execute(Runnable task) {
        waiting.add(task);
        WakeBatch.atEnd(dispatch);
    }

    private void dispatch() {
        while (!waiting.isEmpty()) {
            List<Runnable> group = new ArrayList<>();
            while (group.size() < GROUP) {
                Runnable task = waiting.poll();
                if (task == null) {
                    break;
                }
                group.add(task);
            }
            pool.execute(() -> WakeBatch.of(() -> group.forEach(BatchingExecutor::runAlone)));
        }
    }

    /** One task's failure must not lose the others. */
    private static void runAlone(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), e);
        }
    }
}
