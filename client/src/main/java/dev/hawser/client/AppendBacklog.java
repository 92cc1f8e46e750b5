package dev.hawser.client;

import dev.hawser.api.Overload;
import java.util.concurrent.TimeUnit;

/**
 * The appends that wait on one connection. A node that is too busy even to read them cannot refuse them either: its
 * backlog is in the sockets, where only the client sees it. So the client sheds that overload, which costs the node nothing.
 */
final class AppendBacklog {
    /** If any append is quicker, the backlog is in the node's own queue, and the node knows best whom to refuse. */
    private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    /** While shedding, as many are let through as the node acknowledges in this time. */
    private static final long SHORT_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    /** So few are no load on any node, however long they take. */
    private static final int HARMLESS_BACKLOG = 64;
    private static final int LEAST_LIMIT = 8;

    private final Overload overload = new Overload();
    private int unanswered;
    private long sent;
    /** The node has read this many, since it has acknowledged the last of them. */
    private long passed;
    private long limit = Long.MAX_VALUE;
    private boolean everAcknowledged;
    private long acknowledgedAt;

    private long periodStart;
    private int acknowledged;
    private int refused;
    private boolean anyQuick;
    private boolean overflowed;

    AppendBacklog(long now) {
        periodStart = now;
    }

    /** Whether a new append may join. */
    boolean admits(long now) {
        if (now - periodStart >= Overload.PERIOD_NANOS) {
            review(now);
        }
        boolean admits = waiting() < limit;
        refused += admits ? 0 : 1;
        return admits;
    }

    /** One that has been overtaken is in the node's own queue, as a heavy tenant's is, and must not hold up the others. */
    private long waiting() {
        return Math.min(unanswered, sent - passed);
    }

    private void review(long now) {
        long waiting = waiting();
        boolean begins = overload.begins(anyQuick ? 0 : acknowledged, waiting, overflowed)
                && (waiting > HARMLESS_BACKLOG || overflowed);
        long shortLine = acknowledged * SHORT_WAIT_NANOS / (now - periodStart);
        // If even a few are slow, the cause is the way there, and refusing more would never end.
        boolean helps = shortLine >= LEAST_LIMIT || waiting > LEAST_LIMIT;
        boolean sheds = begins || (limit != Long.MAX_VALUE && helps && !Overload.hasEnded(acknowledged, refused));
        limit = sheds ? Math.max(LEAST_LIMIT, shortLine) : Long.MAX_VALUE;
        periodStart = now;
        acknowledged = 0;
        refused = 0;
        anyQuick = false;
        overflowed = false;
    }

    /** Counts an append that is sent, and returns its place. */
    long add() {
        unanswered++;
        return ++sent;
    }

    void remove() {
        unanswered--;
    }

    void clear() {
        unanswered = 0;
        limit = Long.MAX_VALUE;
    }

    /** An append had to be kept back, because the connection takes no more. */
    void overflowed() {
        overflowed = true;
    }

    void acknowledged(long place, long sentAt, long now) {
        passed = Math.max(passed, place);
        acknowledged++;
        anyQuick |= now - sentAt < SLOW_NANOS;
        everAcknowledged = true;
        acknowledgedAt = now;
    }

    boolean hasAcknowledgedSince(long time) {
        return everAcknowledged && acknowledgedAt - time >= 0;
    }
}
