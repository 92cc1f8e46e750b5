package dev.hawser.storage.disk;

import dev.hawser.storage.Step;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs short steps on an executor, one at a time, for as long as there is work. */
public final class SerialTask {
    private final Executor executor;
    private final DiskState state;
    private final Step step;
    private final AtomicInteger wakes = new AtomicInteger();
    private final Runnable run = this::run;
    private volatile boolean stopped;

    public SerialTask(Executor executor, DiskState state, Step step) {
        this.executor = executor;
        this.state = state;
        this.step = step;
    }

    /** Any thread. At least one step starts after this call. */
    public void wake() {
        if (wakes.getAndIncrement() == 0 && !stopped) {
            executor.execute(run);
        }
    }

    private void run() {
        int seen = wakes.get();
        boolean more;
        synchronized (this) {
            more = !stopped && runHere();
        }
        if ((more || wakes.addAndGet(-seen) > 0) && !stopped) {
            executor.execute(run);
        }
    }

    /** Runs one step on the caller's thread, before the first wake or after the stop. */
    public boolean runHere() {
        try {
            return step.run();
        } catch (IOException e) {
            state.fail(e);
            return false;
        } catch (RuntimeException | Error e) {
            state.fail(e);
            throw e;
        }
    }

    /** Waits for a step under way. No other follows. */
    public synchronized void stop() {
        stopped = true;
    }
}
