package dev.hawser.engine.liveness;

import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.loop.MachineLoad;

/** The share of this node's cores that is to spare. It paces flushes and copies, and the return of the node's shards. */
final class Room {
    /** On a shared host an average over 2 s wanders by tens of points: journal/node-health.md. */
    private static final long MEMORY_NANOS = 8_000_000_000L;
    /** A core that is overrun or throttled cannot wait for that average. Its room is held within a margin of one over this time. */
    private static final double RECENT_NANOS = 500e6;
    private static final double RECENT_MARGIN = 0.15;
    /** A reading of a fifth of a second is no finer than this. */
    private static final double NO_IDLE = 0.06;

    private final Loop loop;
    private final long startedAt;
    private double settled;
    private double recent = 1;
    private long lastWait;

    Room(Loop loop) {
        this.loop = loop;
        startedAt = loop.now();
    }

    /** Call at each tick, with the time since the last, and how much of it the process was paused. */
    double measure(Vitals vitals, long elapsed, long paused) {
        MachineLoad load = loop.platform.machineLoad();
        // The cores are idle while the process is paused, which says nothing of its room.
        double ran = Math.max(0, elapsed - paused) + 1.0;
        settled += (load.room() - settled) * Math.min(1, ran / Math.min(MEMORY_NANOS, loop.now() - startedAt + 1));
        // One long wait is a collection, and full cores may only be compiling. With both, and twice, a queue is growing.
        long wait = Math.max(vitals.late(), vitals.frameWait());
        boolean overrun = load.idle() < NO_IDLE && Math.min(lastWait, wait) > loop.timeouts.overrun();
        lastWait = wait;
        boolean squeezed = load.cores() < 2 && (overrun || load.isThrottled());
        recent += ((squeezed ? load.room() : settled) - recent) * Math.min(1, elapsed / RECENT_NANOS);
        return Math.min(settled, recent + RECENT_MARGIN);
    }
}
