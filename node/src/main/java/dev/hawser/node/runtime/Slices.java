package dev.hawser.node.runtime;

import dev.hawser.engine.Engine;
import dev.hawser.engine.loop.Budget;
import dev.hawser.protocol.Urgency;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Cuts one long job, which has a thread of its own, into slices that the {@link Budget} pays for. */
final class Slices implements AutoCloseable {
    /** A loop that has stopped gives no turn. */
    private static final long LOOK_MILLIS = 100;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Engine engine;
    private final Urgency urgency;
    private final BooleanSupplier wanted;
    private final Semaphore turn = new Semaphore(0);
    private final long began = THREADS.getCurrentThreadCpuTime();
    private long paidThrough = began;

    /** On the job's thread. */
    Slices(Engine engine, Urgency urgency, BooleanSupplier wanted) {
        this.engine = engine;
        this.urgency = urgency;
        this.wanted = wanted;
    }

    /** Call between small steps. It waits for the next turn once a slice is spent, and returns whether the job is still wanted. */
    boolean mayGoOn() {
        if (THREADS.getCurrentThreadCpuTime() - paidThrough >= Budget.SLICE_NANOS) {
            pay();
            return awaitTurn();
        }
        return wanted.getAsBoolean();
    }

    /** Of CPU, so far. */
    long workedNanos() {
        return THREADS.getCurrentThreadCpuTime() - began;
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
        long cost = THREADS.getCurrentThreadCpuTime() - paidThrough;
        paidThrough += cost;
        engine.afterPaying(urgency, cost, turn::release);
    }

    @Override
    public void close() {
        pay();
    }
}
