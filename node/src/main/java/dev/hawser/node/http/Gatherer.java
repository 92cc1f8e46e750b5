package dev.hawser.node.http;

import dev.hawser.transport.Turn;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Runs tasks at once while they are few, and otherwise gathers them into one {@link Turn}. HTTP requests arrive one to
 * a packet, and each would wake another thread for itself, which costs more than serving it.
 */
final class Gatherer implements Executor {
    private static final long GATHER_NANOS = 1_000_000;
    /** With fewer tasks than this in the time of one gathering, the wait would save little. */
    private static final int FEWEST = 4;

    private final Supplier<ScheduledExecutorService> timers;
    private final LongSupplier clock;
    private List<Runnable> gathered = new ArrayList<>();
    private long lastArrival;
    /** A moving average. */
    private long nanosBetween = GATHER_NANOS;

    Gatherer(Supplier<ScheduledExecutorService> timers, LongSupplier clock) {
        this.timers = timers;
        this.clock = clock;
        lastArrival = clock.getAsLong();
    }

    @Override
    public void execute(Runnable task) {
        if (!gather(task)) {
            task.run();
        }
    }

    private synchronized boolean gather(Runnable task) {
        long now = clock.getAsLong();
        nanosBetween += (Math.min(now - lastArrival, 4 * GATHER_NANOS) - nanosBetween) / 64;
        lastArrival = now;
        if (gathered.isEmpty()) {
            if (nanosBetween > GATHER_NANOS / FEWEST) {
                return false;
            }
            var _ = timers.get().schedule(() -> Turn.of(() -> take().forEach(Runnable::run)), GATHER_NANOS,
                    TimeUnit.NANOSECONDS);
        }
        return gathered.add(task);
    }

    private synchronized List<Runnable> take() {
        List<Runnable> taken = gathered;
        gathered = new ArrayList<>();
        return taken;
    }
}
