package dev.hawser.engine.liveness;

import java.util.ArrayDeque;

/** The recent pauses of this process. One or two are a collection or a hiccup; more are how a starved machine runs. */
final class Pauses {
    private static final int HABIT = 3;

    private record Pause(long at, long nanos) {}

    private final long memoryNanos;
    private final ArrayDeque<Pause> recent = new ArrayDeque<>();

    Pauses(long memoryNanos) {
        this.memoryNanos = memoryNanos;
    }

    /** Takes the time lost since the last call, and returns the length that the recent pauses habitually reach. */
    long add(long nanos, long now) {
        if (nanos > 0) {
            recent.add(new Pause(now, nanos));
        }
        recent.removeIf(pause -> now - pause.at > memoryNanos);
        return recent.size() < HABIT
                ? 0
                : recent.stream().mapToLong(Pause::nanos).sorted().toArray()[recent.size() - HABIT];
    }
}
