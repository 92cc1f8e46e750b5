package dev.hawser.client;

import dev.hawser.transport.NodeConnection;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Spaces one I/O thread's handshakes with nodes that have new keys. In a rotation hundreds ask within seconds, and a client
 * that is short of time would have none left for its calls. The later the thread's timers run, the longer it rests between
 * handshakes, for as long as the nodes will wait. journal/rotation-under-load.md has the measurements.
 */
final class Renewals {
    private static final long LONGEST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(NodeConnection.RENEWAL_SECONDS) * 4 / 5;
    private static final long LEAST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final int RESTS_PER_LATENESS = 8;
    private static final int AVERAGED_TIMERS = 8;

    private record Waiting(Runnable handshake, long startBy) {}

    private final Io io;
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    private boolean resting;
    private long usualLateness;

    Renewals(Io io) {
        this.io = io;
    }

    void add(Runnable handshake) {
        waiting.add(new Waiting(handshake, io.nanos() + LONGEST_WAIT_NANOS));
        if (!resting) {
            startNext();
        }
    }

    private void startNext() {
        resting = !waiting.isEmpty();
        if (!resting) {
            return;
        }
        do {
            waiting.remove().handshake.run();
        } while (!waiting.isEmpty() && io.nanos() - waiting.element().startBy >= 0);
        int restMillis = (int) TimeUnit.NANOSECONDS.toMillis(restNanos());
        long dueAt = io.nanos() + TimeUnit.MILLISECONDS.toNanos(restMillis);
        io.schedule(() -> {
            usualLateness += (io.nanos() - dueAt - usualLateness) / AVERAGED_TIMERS;
            startNext();
        }, restMillis);
    }

    private long restNanos() {
        long now = io.nanos();
        long rest = LEAST_REST_NANOS + RESTS_PER_LATENESS * usualLateness;
        int place = 0;
        for (Waiting each : waiting) {
            rest = Math.min(rest, (each.startBy - now) / ++place - usualLateness);
        }
        return Math.max(0, rest);
    }
}
