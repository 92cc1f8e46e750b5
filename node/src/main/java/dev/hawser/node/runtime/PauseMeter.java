package dev.hawser.node.runtime;

/**
 * A clock that stops while this process cannot run, which it tells by the lateness of a timer on the heartbeats' thread. That
 * thread has little to do, so it is late for a signal, a collection, a quota or a hypervisor, and not for a backlog.
 */
final class PauseMeter {
    static final long PERIOD_NANOS = 20_000_000;
    /** A busy machine's scheduler delays a thread by up to about this. */
    private static final long TOLERANCE_NANOS = 10_000_000;

    private record Beat(long overdueAt, long pausedBefore) {
        long pausedBy(long now) {
            return pausedBefore + Math.max(0, now - overdueAt);
        }
    }

    private volatile Beat last = new Beat(System.nanoTime() + PERIOD_NANOS + TOLERANCE_NANOS, 0);

    /** Call it again {@link #PERIOD_NANOS} after each call. */
    void beat() {
        long now = System.nanoTime();
        last = new Beat(now + PERIOD_NANOS + TOLERANCE_NANOS, last.pausedBy(now));
    }

    /** It leaves out a pause that has only just ended, since threads wake in any order. */
    long awakeNanos() {
        Beat beat = last;
        long now = System.nanoTime();
        return now - beat.pausedBy(now);
    }
}
