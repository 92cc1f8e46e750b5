package dev.hawser.engine.archive;

import dev.hawser.archive.shard.Volume;
import dev.hawser.archive.store.StoreException;
import dev.hawser.engine.loop.Budget;
import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.Urgency;
import dev.hawser.storage.DamagedException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one job at a time on the archive's threads, in slices that each wait for their turn in the budget. One at a
 * time bounds the heap, since a job holds a volume. On the loop.
 */
final class Lane {
    private static final double LEAST_SHARE = 0.1;
    private static final int SLICES_A_SPARE_CORE = 10;
    /** A busy loop starts one only every 20 ms or so. The archive's threads give way to it, so they can be long. */
    private static final int SLICES_WHEN_BEHIND = 5;

    private final Loop loop;
    private final Consumer<RuntimeException> onFailure;
    /** For the job that is running. */
    final Volume volume = new Volume();
    private boolean busy;
    /** For the running step: its share of a core, its length, and its thread's CPU time when it last rested. */
    private double share;
    private double sliceNanos;
    private long restedAt;

    /** {@code onFailure} hears of the store's failures, and of damage in the local log. */
    Lane(Loop loop, Consumer<RuntimeException> onFailure) {
        this.loop = loop;
        this.onFailure = onFailure;
    }

    boolean isIdle() {
        return !busy;
    }

    /** Calls {@code step} until it gives a result. {@code then} gets that, or null if the job failed. */
    <T> void run(Urgency urgency, Supplier<@Nullable T> step, Consumer<@Nullable T> then) {
        busy = true;
        loop.budget.await(urgency, () -> {
            share = Math.max(LEAST_SHARE, loop.budget.spareCores());
            long deposit = Budget.SLICE_NANOS * (urgency == Urgency.ARCHIVE ? SLICES_WHEN_BEHIND : 1);
            sliceNanos = Math.max((double) deposit, Budget.SLICE_NANOS * SLICES_A_SPARE_CORE * share);
            loop.platform.offloadArchive(() -> {
                long began = loop.platform.cpuNanos();
                restedAt = began;
                Runnable next = attempt(urgency, step, then);
                long nanos = loop.platform.cpuNanos() - began;
                loop.post(() -> {
                    loop.budget.charge(urgency, nanos - deposit);
                    busy = false;
                    next.run();
                });
            });
            // The budget saves little, so a slice that paid only afterwards would lose all the time that it waited.
            return deposit;
        });
    }

    /** For a step that cannot be split, as an upload cannot: called between its pieces, it keeps the step to its share. */
    void rest() {
        long now = loop.platform.cpuNanos();
        if (share < 1) {
            loop.platform.sleep((long) ((now - restedAt) * (1 / share - 1)));
        }
        restedAt = now;
    }

    /** A small node's loop takes a turn only every 10 ms or so, and one step a turn would archive too little to catch up. */
    private <T> @Nullable T slice(Supplier<@Nullable T> step) {
        long began = loop.platform.cpuNanos();
        while (true) {
            T result = step.get();
            long used = loop.platform.cpuNanos() - began;
            // A clock that stands still, as the simulator's does, could never end the slice.
            if (result != null || used == 0 || used >= sliceNanos) {
                return result;
            }
        }
    }

    private <T> Runnable attempt(Urgency urgency, Supplier<@Nullable T> step, Consumer<@Nullable T> then) {
        try {
            T result = slice(step);
            return result == null ? () -> run(urgency, step, then) : () -> then.accept(result);
        } catch (StoreException | DamagedException failure) {
            return () -> {
                onFailure.accept(failure);
                then.accept(null);
            };
        } catch (RuntimeException | InternalError unexpected) {
            // Every member reads the same objects, so an error that one of them causes must not stop the nodes.
            loop.platform.requestFailed(unexpected);
            return () -> then.accept(null);
        }
    }
}
