package dev.hawser.client;

import dev.hawser.api.Request;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Finds the token reads that are taking much longer than reads lately do, so that a second replica can be asked. Any
 * replica can answer one by itself, so the delay is most likely that replica's. When all are slow the wait grows with
 * them, and an overloaded cluster gets little extra work.
 */
final class Hedges {
    private static final long SOONEST_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int TIMES_USUAL = 4;
    private static final int AVERAGED_READS = 16;
    /** A longer page is slow for its size, and dear to read twice. */
    private static final int MOST_EVENTS = 100;

    /** In the order in which they were first sent. */
    private final ArrayDeque<PendingCall> watched = new ArrayDeque<>();
    private final BiConsumer<NodeChannel, PendingCall> late;
    private final Runnable needsTimer;
    private long usualNanos;

    Hedges(BiConsumer<NodeChannel, PendingCall> late, Runnable needsTimer) {
        this.late = late;
        this.needsTimer = needsTimer;
    }

    void sent(PendingCall call) {
        if (call.attempts == 1 && call.active != null && isShortTokenRead(call)) {
            watched.add(call);
            needsTimer.run();
        }
    }

    void answered(PendingCall call, long now) {
        if (isShortTokenRead(call)) {
            usualNanos += (now - call.sentAt - usualNanos) / AVERAGED_READS;
        }
    }

    /** Reports the reads that have become late, and returns whether any are still watched. */
    boolean wake(long now) {
        long patience = Math.max(SOONEST_NANOS, TIMES_USUAL * usualNanos);
        for (PendingCall call; (call = watched.peek()) != null; watched.remove()) {
            NodeChannel channel = call.active;
            if (channel != null && call.attempts == 1) {
                if (now - call.sentAt < patience) {
                    return true;
                }
                // Its answer will not be timed, and is likely to take as long again.
                channel.readTook(2 * (now - call.sentAt));
                late.accept(channel, call);
            }
        }
        return false;
    }

    static boolean isShortTokenRead(PendingCall call) {
        return call.request instanceof Request.Read read && read.token() != null && read.limit() <= MOST_EVENTS;
    }
}
