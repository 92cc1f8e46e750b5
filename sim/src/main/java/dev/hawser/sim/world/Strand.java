package dev.hawser.sim.world;

import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Runs code that waits, in simulated time. It has a thread of its own, which runs only while the scheduler waits for it. */
public final class Strand {
    private final Scheduler scheduler;
    private final Semaphore ownTurn = new Semaphore(0);
    private final Semaphore schedulersTurn = new Semaphore(0);
    private @Nullable Throwable failure;

    public Strand(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** What the code throws is thrown by the scheduler. */
    public void start(Runnable code) {
        scheduler.after(0, () -> {
            Thread.startVirtualThread(() -> {
                try {
                    code.run();
                } catch (RuntimeException | Error thrown) {
                    failure = thrown;
                }
                schedulersTurn.release();
            });
            awaitStrand();
        });
    }

    /** Only for the code itself. */
    public void sleep(long nanos) {
        scheduler.after(nanos, () -> {
            ownTurn.release();
            awaitStrand();
        });
        schedulersTurn.release();
        ownTurn.acquireUninterruptibly();
    }

    private void awaitStrand() {
        schedulersTurn.acquireUninterruptibly();
        if (failure instanceof Error error) {
            throw error;
        } else if (failure instanceof RuntimeException exception) {
            throw exception;
        }
    }
}
