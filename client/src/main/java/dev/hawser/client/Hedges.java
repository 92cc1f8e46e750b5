package dev.hawser.client;

import dev.hawser.api.Request;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Decides which slow calls are also sent to a second node, in such a way that an overloaded cluster gets little extra work.
 *
 * <p>Any replica can answer a token read by itself, so one that takes much longer than reads lately do is most likely held
 * up by its replica. A slow append may be at a node that has handed its shard over, and is too far behind to say so.
 */
final class Hedges {
    private static final long SOONEST_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int TIMES_USUAL = 4;
    private static final int AVERAGED_READS = 16;
    /** A longer page is slow for its size, and dear to read twice. */
    private static final int MOST_EVENTS = 100;

    private static final long SLOW_APPEND_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final int MOST_APPEND_BYTES = 64 << 10;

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
        NodeChannel channel = call.active;
        if (channel == null || call.attempts != 1) {
            return;
        }
        if (call.isAppend()) {
            channel.appendHedges.earn(call.sentAt);
        } else if (isShortTokenRead(call)) {
            channel.readHedges.earn(call.sentAt);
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
                if (channel.readHedges.spend()) {
                    // Its answer will not be timed, and is likely to take as long again.
                    channel.readTook(2 * (now - call.sentAt));
                    late.accept(channel, call);
                }
            }
        }
        return false;
    }

    /** {@code leaderMoved} says that the shard's other appends now go elsewhere, so this one will have to as well. */
    boolean takesCopyOfAppend(NodeChannel channel, PendingCall call, boolean leaderMoved, long now) {
        return now - call.sentAt > SLOW_APPEND_NANOS
                && (leaderMoved || (!isLargeAppend(call) && channel.appendHedges.spend()));
    }

    static boolean isLargeAppend(PendingCall call) {
        return call.isAppend() && call.bytes > MOST_APPEND_BYTES;
    }

    static boolean isPage(PendingCall call) {
        return (call.request instanceof Request.Read read && read.limit() > 1)
                || (call.request instanceof Request.Feed feed && feed.limit() > 0);
    }

    static boolean isShortTokenRead(PendingCall call) {
        return call.request instanceof Request.Read read && read.token() != null && read.limit() <= MOST_EVENTS;
    }
}
