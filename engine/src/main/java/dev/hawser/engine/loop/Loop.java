package dev.hawser.engine.loop;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.directory.Directory;
import dev.hawser.protocol.Urgency;
import dev.hawser.storage.Store;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The event loop's mailbox and clock, and the parts of the node that everything on the loop shares. What it adds to its
 * {@link LoopView} is for the loop's own thread.
 */
public final class Loop extends LoopView {
    private static final int REMEMBERED_ALARMS = 32;
    private static final long TURN_NANOS = 4_000_000;

    public final Store store;
    public final Budget budget;

    private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
    private final ArrayDeque<Runnable> deferred = new ArrayDeque<>();
    private final ArrayDeque<String> alarms = new ArrayDeque<>();
    /** While the loop is gathering it will come back by itself, and waking it for each arrival would cost more. */
    private volatile boolean lingering;
    private final AtomicBoolean failedRequest = new AtomicBoolean();
    private long now;

    public Loop(Settings settings, Platform platform, Directory directory, Store store) {
        super(settings, platform, directory);
        this.store = store;
        now = platform.nanos();
        budget = new Budget(settings, counters, now);
    }

    /** The time at the start of this turn. */
    public long now() {
        return now;
    }

    public void startTurn() {
        now = platform.nanos();
    }

    @Override
    public void post(Runnable task) {
        inbox.add(task);
        if (!lingering) {
            platform.wake();
        }
    }

    /** From any thread. Has what was posted run soon, even if the loop is lingering. */
    public void interrupt() {
        // Waking a small node's loop costs nothing, since it shares the caller's thread.
        if (lingering || settings.small()) {
            platform.wake();
        }
    }

    /** Runs a task on the loop once the present one has returned, so that a replica is never entered twice. */
    public void later(Runnable task) {
        deferred.add(task);
    }

    /**
     * Does work that may wait for the disk on another thread, and brings its result back to the loop.
     * An error in it is the loop's own, since whatever waits for that result would wait for ever.
     */
    public <T extends @Nullable Object> void offload(Supplier<T> work, Consumer<T> then) {
        platform.offload(true, () -> {
            try {
                T result = work.get();
                post(() -> then.accept(result));
            } catch (RuntimeException | InternalError unexpected) {
                post(() -> {
                    throw unexpected;
                });
            }
        });
    }

    /** The same for a slice of background work, which waits for its turn in the budget. */
    public <T extends @Nullable Object> void offload(Urgency urgency, Supplier<T> work, Consumer<T> then) {
        budget.await(urgency, () -> this.<T>startSlice(urgency, work, (result, nanos) -> {
            budget.charge(urgency, nanos);
            then.accept(result);
        }));
    }

    /** From any thread: charges the budget for work that was done there, and runs {@code next} when more may follow. */
    public void afterPaying(Urgency urgency, long nanos, Runnable next) {
        post(() -> {
            budget.charge(urgency, nanos);
            budget.await(urgency, () -> {
                next.run();
                return 0;
            });
        });
    }

    /**
     * Offloads a slice whose turn has come, and returns a deposit for it. That is given back when {@code then} hears
     * what the work cost.
     */
    public <T extends @Nullable Object> long startSlice(Urgency urgency, Supplier<T> work, ObjLongConsumer<T> then) {
        record Timed<T extends @Nullable Object>(T result, long nanos) {}
        long deposit = Budget.SLICE_NANOS / 4;
        budget.offloaded(1);
        this.<Timed<T>>offload(() -> {
            long began = platform.cpuNanos();
            T result = work.get();
            return new Timed<T>(result, platform.cpuNanos() - began);
        }, timed -> {
            budget.offloaded(-1);
            then.accept(timed.result, timed.nanos);
            budget.charge(urgency, -deposit);
        });
        return deposit;
    }

    /**
     * Stops early if the turn grows long: a loop that stops ticking under a backlog would pass for a dead one. A small
     * node's turn may be as long as its pause, since its thread would only read more meanwhile.
     */
    public void runPosted() {
        long longest = Math.max(TURN_NANOS, 1000 * Linger.strainedMicros(settings));
        for (Runnable task = inbox.poll(); task != null; task = inbox.poll()) {
            task.run();
            runDeferred();
            if (platform.nanos() - now > longest) {
                return;
            }
        }
    }

    public void runDeferred() {
        for (Runnable task = deferred.poll(); task != null; task = deferred.poll()) {
            task.run();
        }
    }

    /** Says whether arrivals need to wake the loop, and returns whether any are waiting. */
    public boolean rest(boolean linger) {
        lingering = linger;
        return !inbox.isEmpty();
    }

    public void alarm(String message) {
        platform.alarm(message);
        if (!alarms.contains(message)) {
            if (alarms.size() == REMEMBERED_ALARMS) {
                alarms.removeFirst();
            }
            alarms.add(message);
        }
    }

    /** Withdraws an alarm, if it was raised. */
    public void mended(String alarm) {
        if (alarms.remove(alarm)) {
            platform.mended(alarm);
        }
    }

    @Override
    public Reply.Failure requestFailed(Throwable cause) {
        failedRequest.set(true);
        platform.requestFailed(cause);
        return Reply.Failure.of(ErrorCode.UNAVAILABLE, "this node met an unexpected error; ask another");
    }

    public boolean takeFailedRequest() {
        return failedRequest.getAndSet(false);
    }

    public List<String> alarms() {
        return List.copyOf(alarms);
    }
}
