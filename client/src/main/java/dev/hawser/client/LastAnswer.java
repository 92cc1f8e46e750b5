package dev.hawser.client;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * When a node last answered any of a client's threads. A node that is only behind would otherwise be pinged on each
 * connection, which can double its packets when it has least time for them.
 */
final class LastAnswer {
    /** Threads share this memory, so they write it no more often. */
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final AtomicLong redialledAt;
    private volatile long at;
    private volatile boolean silent;

    LastAnswer(long now) {
        at = now;
        redialledAt = new AtomicLong(now);
    }

    void note(long now) {
        if (now - at > STEP_NANOS) {
            at = now;
            silent = false;
        }
    }

    /** One thread has waited its whole time, which spares each of the others doing so when it next has a call. */
    void foundSilent() {
        silent = true;
    }

    boolean wasFoundSilent() {
        return silent;
    }

    /**
     * Whether a thread whose dial failed at that time may dial again. Until the node answers one of them, they take turns:
     * each dial costs a socket and a TLS engine, just when the client has a dead node's calls to send again.
     */
    boolean mayRedial(long failedAt, long gapNanos, long now) {
        long last = redialledAt.get();
        return at - failedAt > 0 || (now - last >= gapNanos && redialledAt.compareAndSet(last, now));
    }

    long millisAgo(long now) {
        return TimeUnit.NANOSECONDS.toMillis(now - at);
    }
}
