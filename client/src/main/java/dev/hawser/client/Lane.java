package dev.hawser.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * One I/O thread with its own connections and its own view of the cluster, so nothing in it is locked. It sees every
 * call to an end: deadlines are found by one sweep over the calls in progress, not by a timer each.
 */
final class Lane {
    static final Reply.Failure CLOSED = Reply.Failure.of(ErrorCode.UNAVAILABLE, "the client is closed");
    private static final System.Logger LOG = System.getLogger(Lane.class.getName());
    private static final int TICK_MILLIS = 25;
    private static final int WAKE_MILLIS = 5;
    /** Reading replies must get its turn however fast calls are submitted. */
    private static final int CALLS_A_TURN = 1024;

    private final Shared shared;
    private final EventLoop loop;
    private final Router router;
    private final Queue<Call> inbox = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean drainScheduled = new AtomicBoolean();
    private final Runnable drain = this::drain;
    private volatile boolean closed;
    private @Nullable Call newest;
    private long nextId;
    private long ticks;
    private boolean ticking;
    private boolean waking;

    Lane(Shared shared, EventLoop loop) {
        this.shared = shared;
        this.loop = loop;
        router = new Router(this, shared, loop);
    }

    boolean inLoop() {
        return loop.inEventLoop();
    }

    /** Any thread. */
    void submit(Call call) {
        inbox.add(call);
        if (closed) {
            refuseInbox();
        } else if (!drainScheduled.get() && drainScheduled.compareAndSet(false, true)) {
            try {
                loop.execute(drain);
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
        }, loop);
    }

    void begin(Call call) {
        call.id = ++nextId;
        call.older = newest;
        if (newest != null) {
            newest.newer = call;
        }
        newest = call;
        if (!ticking) {
            ticking = true;
            loop.schedule(this::tick, TICK_MILLIS, TimeUnit.MILLISECONDS);
        }
        if (closed) {
            finish(call, CLOSED);
        } else {
            router.dispatch(call);
        }
    }

    void finish(Call call, Reply last) {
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
            loop.schedule(this::wake, WAKE_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void deliver(Call call, Reply reply) {
        shared.heldBytes().addAndGet(-call.bytes);
        try {
            call.onReply.accept(reply);
        } catch (RuntimeException e) {
            LOG.log(System.Logger.Level.WARNING, "a reply's callback threw", e);
        }
    }

    private void refuseInbox() {
        for (Call call; (call = inbox.poll()) != null;) {
            deliver(call, CLOSED);
        }
    }

    private void drain() {
        drainScheduled.set(false);
        Call call;
        for (int taken = 0; taken < CALLS_A_TURN && (call = inbox.poll()) != null; taken++) {
            begin(call);
        }
        if (!inbox.isEmpty() && drainScheduled.compareAndSet(false, true)) {
            loop.schedule(drain, 0, TimeUnit.NANOSECONDS);
        }
    }

    private void wake() {
        waking = false;
        long now = System.nanoTime();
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
        loop.schedule(this::tick, TICK_MILLIS, TimeUnit.MILLISECONDS);
        router.topology.tick(TICK_MILLIS);
        if (++ticks % 2 == 0) {
            List<Call> calls = new ArrayList<>();
            for (Call call = newest; call != null; call = call.older) {
                calls.add(call);
            }
            long now = System.nanoTime();
            for (int i = calls.size() - 1; i >= 0; i--) {
                router.review(calls.get(i), now);
            }
        }
    }
}
