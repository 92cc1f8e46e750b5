package dev.hawser.engine.loop;

import dev.hawser.protocol.Urgency;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Cuts one long job, which has a thread of its own, into slices that the {@link Budget} pays for. */
public final class Slices implements AutoCloseable {
    /** A loop that has stopped gives no turn. */
    private static final long LOOK_MILLIS = 100;

    private final Loop loop;
    private final Urgency urgency;
    private final BooleanSupplier wanted;
    private final Semaphore turn = new Semaphore(0);
    private long paidThrough;

    /** On the job's thread. */
    public Slices(Loop loop, Urgency urgency, BooleanSupplier wanted) {
        this.loop = loop;
        this.urgency = urgency;
        this.wanted = wanted;
        paidThrough = loop.platform.cpuNanos();
    }

    /** Call between small steps. It waits for the next turn once a slice is spent, and returns whether the job is still wanted. */
    public boolean mayGoOn() {
        if (loop.platform.cpuNanos() - paidThrough >= Budget.SLICE_NANOS) {
            pay();
            loop.post(() -> loop.budget.await(urgency, () -> {
                turn.release();
                return 0;
            }));
            return awaitTurn();
        }
        return wanted.getAsBoolean();
    }

    private boolean awaitTurn() {
        try {
            while (wanted.getAsBoolean()) {
                if (turn.tryAcquire(LOOK_MILLIS, TimeUnit.MILLISECONDS)) {
                    return true;
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return false;
    }

    private void pay() {
        long cost = loop.platform.cpuNanos() - paidThrough;
        paidThrough += cost;
        loop.post(() -> loop.budget.charge(urgency, cost));
    }

    @Override
    public void close() {
        pay();
    }
}
