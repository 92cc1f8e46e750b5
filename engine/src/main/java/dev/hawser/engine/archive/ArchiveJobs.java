package dev.hawser.engine.archive;

import dev.hawser.archive.store.StoreException;
import dev.hawser.engine.history.ArchiveHealth;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.Repairs;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.Urgency;
import dev.hawser.storage.DamagedException;
import dev.hawser.wire.MalformedException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a few jobs of one kind at a time on the archive's threads, a step for each slice of the node's budget. */
final class ArchiveJobs {
    private static final int MOST_AT_ONCE = 4;
    private static final long LEAST_REST_NANOS = 250_000_000;
    private static final long MOST_REST_NANOS = 8_000_000_000L;

    /** It may wait for the store or the disk. */
    interface Work<T> {
        /** Returns the result once there is one. */
        @Nullable
        T step();
    }

    private final Loop loop;
    private final Repairs repairs;
    private final ArchiveHealth health;
    private final int atOnce;
    private final ArrayDeque<Job<?>> waiting = new ArrayDeque<>();
    private int running;
    private long restNanos;
    private long restUntil;

    ArchiveJobs(ShardSet set) {
        loop = set.loop;
        repairs = set.repairs;
        health = set.histories.health;
        atOnce = Math.clamp((int) loop.settings.cores() / 2, 1, MOST_AT_ONCE);
        restUntil = loop.now();
    }

    /** {@code then} runs on the loop, with null if the work failed or was no longer wanted. */
    <T> void start(Work<T> work, BooleanSupplier wanted, Consumer<@Nullable T> then) {
        waiting.add(new Job<>(work, wanted, then));
        tick();
    }

    boolean isIdle() {
        return running == 0 && waiting.isEmpty();
    }

    void tick() {
        while (running < atOnce && !waiting.isEmpty() && loop.now() - restUntil >= 0) {
            running++;
            loop.later(waiting.remove()::next);
        }
    }

    private final class Job<T> {
        private final Work<T> work;
        private final BooleanSupplier wanted;
        private final Consumer<@Nullable T> then;

        Job(Work<T> work, BooleanSupplier wanted, Consumer<@Nullable T> then) {
            this.work = work;
            this.wanted = wanted;
            this.then = then;
        }

        /** All that is stored must be archived in the end, as it must be indexed, so it has the same urgency. */
        void next() {
            if (wanted.getAsBoolean()) {
                loop.budget.await(Urgency.INDEX, () -> {
                    loop.platform.offloadArchive(this::step);
                    return 0;
                });
            } else {
                end(null);
            }
        }

        private void step() {
            long began = loop.platform.cpuNanos();
            Runnable outcome = attempt();
            long nanos = loop.platform.cpuNanos() - began;
            loop.post(() -> {
                loop.budget.charge(Urgency.INDEX, nanos);
                outcome.run();
            });
        }

        private Runnable attempt() {
            try {
                T result = work.step();
                return result == null ? this::next : () -> succeed(result);
            } catch (StoreException e) {
                return () -> fail(e);
            } catch (MalformedException e) {
                return () -> fail(StoreException.wrong("base", String.valueOf(e.getMessage())));
            } catch (DamagedException e) {
                repairs.found(e);
                return () -> end(null);
            } catch (UncheckedIOException e) {
                return () -> {
                    loop.alarm("this node cannot keep its streams' heads, so it trims nothing: " + e.getMessage());
                    end(null);
                };
            } catch (RuntimeException | InternalError unexpected) {
                return () -> {
                    throw unexpected;
                };
            }
        }

        private void succeed(T result) {
            health.worked();
            restNanos = 0;
            end(result);
        }

        private void fail(StoreException failure) {
            health.failed(failure);
            if (ArchiveHealth.isOutage(failure)) {
                restNanos = Math.clamp(2 * restNanos, LEAST_REST_NANOS, MOST_REST_NANOS);
                restUntil = loop.now() + restNanos;
            }
            end(null);
        }

        private void end(@Nullable T result) {
            running--;
            then.accept(result);
            tick();
        }
    }
}
