package dev.hawser.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Lease;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.transport.Identity;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One I/O thread with its own connections and its own view of the cluster, so nothing in it is locked. It sees every
 * call to an end: deadlines are found by one sweep over the calls in progress, not by a timer each.
 */
final class IoThread {
    static final Reply.Failure CLOSED = Reply.Failure.of(ErrorCode.UNAVAILABLE, "the client is closed");
    private static final System.Logger LOG = System.getLogger(IoThread.class.getName());
    private static final int TICK_MILLIS = 25;
    /**
     * A sweep costs as much as there are calls waiting. Held to a fifth of the thread's time, it cannot keep the thread from
     * reading the answers that they wait for.
     */
    private static final int TICK_SPACING = 5;
    private static final int AVERAGED_SWEEPS = 4;
    private static final int LONGEST_TICK_MILLIS = 1000;
    private static final int WAKE_MILLIS = 5;
    private static final long PROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(Lease.MILLIS);
    /** Reading replies must get its turn however fast calls are submitted. */
    private static final int CALLS_A_TURN = 1024;

    final Io io;
    private final Shared shared;
    private final Router router;
    private final Queue<PendingCall> inbox = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean drainScheduled = new AtomicBoolean();
    private final Runnable drain = this::drain;
    private volatile boolean closed;
    private @Nullable PendingCall newest;
    private long nextId;
    private long ticks;
    private long usualSweepNanos;
    private boolean ticking;
    private boolean waking;

    IoThread(Shared shared, SharedRounds rounds, Io io) {
        this.shared = shared;
        this.io = io;
        router = new Router(this, shared, rounds);
    }

    long now() {
        return io.nanos();
    }

    /** Any thread. */
    void submit(PendingCall call) {
        inbox.add(call);
        if (closed) {
            refuseInbox();
        } else if (!drainScheduled.get() && drainScheduled.compareAndSet(false, true)) {
            try {
                io.execute(drain);
            } catch (RejectedExecutionException closing) {
                refuseInbox();
            }
        }
    }

    /** Any thread, once. The future completes when every call has ended. */
    CompletableFuture<Void> close() {
        closed = true;
        return CompletableFuture.runAsync(() -> {
            refuseInbox();
            while (newest != null) {
                finish(newest, CLOSED);
            }
        }, io);
    }

    /** Asks one node once, with no lease. The reply never comes before this returns, and names its node if it is one's. */
    void probe(NodeChannel channel, Request request, BiConsumer<@Nullable Identity, Reply> onReply) {
        if (closed) {
            return;
        }
        AtomicReference<PendingCall> sent = new AtomicReference<>();
        PendingCall call = new PendingCall(request, 0, 0, false, now(), PROBE_NANOS,
                reply -> onReply.accept(Objects.requireNonNull(sent.get()).answeredBy, reply));
        sent.set(call);
        call.probe = true;
        track(call);
        if (channel.usable()) {
            channel.send(call);
        } else {
            io.execute(() -> finish(call, channel.setback()));
        }
    }

    /** For a part of a batch, which is counted in the memory budget but never refused for it. */
    void beginPart(PendingCall part) {
        shared.heldBytes().addAndGet(part.bytes);
        begin(part);
    }

    void begin(PendingCall call) {
        track(call);
        if (closed) {
            finish(call, CLOSED);
        } else {
            router.dispatch(call);
        }
    }

    private void track(PendingCall call) {
        call.id = ++nextId;
        call.older = newest;
        if (newest != null) {
            newest.newer = call;
        }
        newest = call;
        if (!ticking) {
            ticking = true;
            io.schedule(this::tick, TICK_MILLIS);
        }
    }

    void finish(PendingCall call, Reply last) {
        if (call.done) {
            return;
        }
        Reply reply = call.conclude(last);
        if (call.older != null) {
            call.older.newer = call.newer;
        }
        if (call.newer != null) {
            call.newer.older = call.older;
        } else {
            newest = call.older;
        }
        call.older = null;
        call.newer = null;
        router.retries.ended(call);
        deliver(call, reply);
    }

    void wakeSoon() {
        if (!waking) {
            waking = true;
            io.schedule(this::wake, WAKE_MILLIS);
        }
    }

    private void deliver(PendingCall call, Reply reply) {
        shared.heldBytes().addAndGet(-call.bytes);
        try {
            call.onReply.accept(reply);
        } catch (RuntimeException | Error e) {
            LOG.log(System.Logger.Level.WARNING, "a reply's callback threw", e);
        }
    }

    private void refuseInbox() {
        for (PendingCall call; (call = inbox.poll()) != null;) {
            deliver(call, CLOSED);
        }
    }

    private void drain() {
        drainScheduled.set(false);
        PendingCall call;
        for (int taken = 0; taken < CALLS_A_TURN && (call = inbox.poll()) != null; taken++) {
            begin(call);
        }
        if (!inbox.isEmpty() && drainScheduled.compareAndSet(false, true)) {
            io.schedule(drain, 0);
        }
    }

    private void wake() {
        waking = false;
        long now = now();
        boolean watching = router.hedges.wake(now);
        if (router.retries.wake(now) || watching) {
            wakeSoon();
        }
    }

    private void tick() {
        ticking = newest != null;
        if (!ticking) {
            return;
        }
        io.schedule(this::tick, (int) Math.max(TICK_MILLIS,
                Math.min(LONGEST_TICK_MILLIS, TimeUnit.NANOSECONDS.toMillis(TICK_SPACING * usualSweepNanos))));
        long began = now();
        sweep();
        usualSweepNanos += (now() - began - usualSweepNanos) / AVERAGED_SWEEPS;
    }

    private void sweep() {
        router.tick(TICK_MILLIS);
        if (++ticks % 2 == 0) {
            List<PendingCall> calls = new ArrayList<>();
            for (PendingCall call = newest; call != null; call = call.older) {
                calls.add(call);
            }
            long now = now();
            for (int i = calls.size() - 1; i >= 0; i--) {
                router.review(calls.get(i), now);
            }
        }
    }
}
