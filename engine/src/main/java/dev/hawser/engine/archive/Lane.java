package dev.hawser.engine.archive;

import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.engine.history.ArchiveHealth;
import dev.hawser.engine.history.WorkUnderWay;
import dev.hawser.engine.loop.Budget;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.Repairs;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.Urgency;
import dev.hawser.storage.DamagedException;
import dev.hawser.wire.MalformedException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one kind of the node's own work on the archive: a few jobs at a time, on the archive's threads, in slices that each
 * wait for their turn in the budget. Whatever a job throws ends only that job, and is reported. So is a store that hangs, since
 * its calls fail when they are late. A job ends when the archive moves. On the loop.
 */
final class Lane {
    private static final double LEAST_SHARE = 0.1;
    private static final int SLICES_A_SPARE_CORE = 10;
    /** A busy loop starts one only every 20 ms or so. */
    private static final int SLICES_WHEN_BEHIND = 5;
    private static final long LEAST_REST_NANOS = 250_000_000;
    private static final long MOST_REST_NANOS = 4_000_000_000L;

    private final Loop loop;
    private final Repairs repairs;
    private final ArchiveHealth health;
    private final WorkUnderWay underWay;
    private final int atOnce;
    /** The lane whose failures a success of this one ends. */
    private Lane kind = this;
    private final ArrayDeque<Job<?>> waiting = new ArrayDeque<>();
    private int running;
    private long restNanos;
    private long restUntil;
    /** The share of a core that the newest slice was given. */
    private volatile double share = 1;

    Lane(ShardSet set, int atOnce) {
        this(set, atOnce, new WorkUnderWay());
    }

    /** @param underWay hears of each job */
    Lane(ShardSet set, int atOnce, WorkUnderWay underWay) {
        this.underWay = underWay;
        loop = set.loop;
        repairs = set.repairs;
        health = set.histories.health;
        this.atOnce = atOnce;
        restUntil = loop.now();
    }

    /** For more of the same work, which does not wait for this lane. */
    Lane beside(ShardSet set, int width) {
        Lane other = new Lane(set, width, underWay);
        other.kind = this;
        return other;
    }

    boolean isIdle() {
        return running == 0 && waiting.isEmpty();
    }

    /** Calls {@code step} until it gives a result. {@code then} gets that on the loop, or null if the job failed. */
    <T> void run(int shard, Urgency urgency, Supplier<@Nullable T> step, Consumer<@Nullable T> then) {
        run(shard, urgency, step, () -> true, then);
    }

    /** The same for a job that also ends, with null, once it is no longer wanted. */
    <T> void run(int shard, Urgency urgency, Supplier<@Nullable T> step, BooleanSupplier wanted,
            Consumer<@Nullable T> then) {
        waiting.add(new Job<>(shard, urgency, step, wanted, then));
        tick();
    }

    /** Starts what has waited for a free place, or for the end of a rest after an outage. */
    void tick() {
        while (running < atOnce && !waiting.isEmpty() && loop.now() - restUntil >= 0) {
            running++;
            loop.later(waiting.remove()::next);
        }
    }

    /** For a step that cannot be split, as an upload cannot: run between its pieces, by one thread, it keeps the step to its share. */
    Runnable newPause() {
        return new Runnable() {
            private long restedAt = -1;

            @Override
            public void run() {
                long now = loop.platform.cpuNanos();
                if (share < 1 && restedAt >= 0) {
                    loop.platform.sleep((long) ((now - restedAt) * (1 / share - 1)));
                }
                restedAt = now;
            }
        };
    }

    private final class Job<T> {
        private final ArchiveHealth.Work work;
        private final Urgency urgency;
        private final Supplier<@Nullable T> step;
        private final BooleanSupplier wanted;
        private final Consumer<@Nullable T> then;
        private final Runnable ended = underWay.begin();
        private final @Nullable ObjectStore store = loop.platform.archive();

        Job(int shard, Urgency urgency, Supplier<@Nullable T> step, BooleanSupplier wanted,
                Consumer<@Nullable T> then) {
            work = new ArchiveHealth.Work(kind, shard);
            this.urgency = urgency;
            this.step = step;
            this.wanted = wanted;
            this.then = then;
        }

        private boolean isOver() {
            return !wanted.getAsBoolean() || !Objects.equals(store, loop.platform.archive());
        }

        void next() {
            if (isOver()) {
                end(null);
                return;
            }
            health.trying(work, true);
            loop.budget.await(urgency, () -> {
                share = Math.max(LEAST_SHARE, loop.budget.spareCores());
                long deposit = Budget.SLICE_NANOS * (urgency == Urgency.ARCHIVE ? SLICES_WHEN_BEHIND : 1);
                double sliceNanos = Math.max((double) deposit, Budget.SLICE_NANOS * SLICES_A_SPARE_CORE * share);
                Executor threads = urgency == Urgency.ARCHIVE
                        ? loop.platform::offloadUrgentArchive
                        : loop.platform::offloadArchive;
                threads.execute(() -> {
                    long began = loop.platform.cpuNanos();
                    Runnable outcome = attempt(sliceNanos);
                    long nanos = loop.platform.cpuNanos() - began;
                    loop.post(() -> {
                        loop.budget.charge(urgency, nanos - deposit);
                        if (isOver()) {
                            end(null);
                        } else {
                            outcome.run();
                        }
                    });
                });
                // The budget saves little, so a slice that paid only afterwards would lose all the time that it waited.
                return deposit;
            });
        }

        /** A small node's loop takes a turn only every 10 ms or so, and one step a turn would archive too little to catch up. */
        private @Nullable T slice(double nanos) {
            long began = loop.platform.cpuNanos();
            while (true) {
                T result = step.get();
                long used = loop.platform.cpuNanos() - began;
                // A clock that stands still, as the simulator's does, could never end the slice.
                if (result != null || used == 0 || used >= nanos) {
                    return result;
                }
            }
        }

        private Runnable attempt(double sliceNanos) {
            try {
                T result = slice(sliceNanos);
                return result == null ? this::next : () -> succeed(result);
            } catch (StoreException failure) {
                return () -> fail(failure);
            } catch (MalformedException e) {
                return () -> fail(StoreException.wrong("base", String.valueOf(e.getMessage())));
            } catch (DamagedException damage) {
                if (damage.index() != 0) {
                    repairs.found(damage);
                }
                return () -> end(null);
            } catch (UncheckedIOException e) {
                return () -> {
                    loop.alarm("this node cannot keep its streams' heads, so it trims nothing: " + e.getMessage());
                    end(null);
                };
            } catch (RuntimeException | InternalError unexpected) {
                // Every member reads the same objects, so an error that one of them causes must not stop the nodes.
                loop.platform.requestFailed(unexpected);
                return () -> fail(new StoreException(StoreException.Kind.UNAVAILABLE,
                        "work on the archive met an unexpected " + unexpected.getClass().getName()));
            }
        }

        private void succeed(T result) {
            health.worked(work);
            restNanos = 0;
            end(result);
        }

        private void fail(StoreException failure) {
            health.failed(work, failure);
            if (ArchiveHealth.isOutage(failure)) {
                restNanos = Math.clamp(2 * restNanos, LEAST_REST_NANOS, MOST_REST_NANOS);
                restUntil = loop.now() + restNanos;
            }
            end(null);
        }

        private void end(@Nullable T result) {
            health.trying(work, false);
            ended.run();
            running--;
            then.accept(result);
            tick();
        }
    }
}
