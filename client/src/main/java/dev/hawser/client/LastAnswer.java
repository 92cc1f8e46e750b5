package dev.hawser.client;

import java.util.concurrent.TimeUnit;

/**
 * When a node last answered any of a client's threads. A node that is only behind would otherwise be pinged on each
 * connection, which can double its packets when it has least time for them.
 */
final class LastAnswer {
    /** Threads share this memory, so they write it no more often. */
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private volatile long at;
    private volatile boolean silent;

    LastAnswer(long now) {
        at = now;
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

    long millisAgo(long now) {
        return TimeUnit.NANOSECONDS.toMillis(now - at);
    }
}
