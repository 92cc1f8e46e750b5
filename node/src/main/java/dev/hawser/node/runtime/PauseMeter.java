package dev.hawser.node.runtime;

import java.time.Duration;

/**
 * A clock that stops while this process cannot run, which it tells by the lateness of a timer on the heartbeats' thread. That
 * thread has little to do, so it is late for a signal, a collection, a quota or a hypervisor, and not for a backlog.
 */
final class PauseMeter {
    private static final long SHORTEST_PERIOD_NANOS = 20_000_000;
    private static final long LONG_PAUSE_NANOS = 5_000_000_000L;
    private static final int BEATS_A_TIMEOUT = 30;

    private record Beat(long overdueAt, long pausedBefore, long longPausesBefore) {
        long longPausesBy(long now) {
            return longPausesBefore + (now - overdueAt >= LONG_PAUSE_NANOS ? 1 : 0);
        }

        long pausedBy(long now) {
            return pausedBefore + Math.max(0, now - overdueAt);
        }
    }

    final long periodNanos;
    private volatile Beat last;

    /** A longer timeout needs no finer measure, and hundreds of processes on one machine would feel each other's beats. */
    PauseMeter(Duration failureTimeout) {
        periodNanos = Math.max(SHORTEST_PERIOD_NANOS, failureTimeout.toNanos() / BEATS_A_TIMEOUT);
        last = new Beat(overdueAfter(System.nanoTime()), 0, 0);
    }

    /** A busy machine's scheduler delays a thread by up to about half a period. */
    private long overdueAfter(long beat) {
        return beat + periodNanos * 3 / 2;
    }

    /** Call it again {@link #periodNanos} after each call. */
    void beat() {
        long now = System.nanoTime();
        last = new Beat(overdueAfter(now), last.pausedBy(now), last.longPausesBy(now));
    }

    /** With one that has only just ended. */
    long longPauses() {
        return last.longPausesBy(System.nanoTime());
    }

    /** It leaves out a pause that has only just ended, since threads wake in any order. */
    long awakeNanos() {
        Beat beat = last;
        long now = System.nanoTime();
        return now - beat.pausedBy(now);
    }
}
