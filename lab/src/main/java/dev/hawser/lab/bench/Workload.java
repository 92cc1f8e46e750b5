package dev.hawser.lab.bench;

import java.util.function.Supplier;

/** What to send and when. It is the same on every load machine, and each sends its own streams' part of it. */
interface Workload {
    /** Each tenant's share of the traffic. */
    double[] shares();

    int streamCount();

    int tenantOf(int stream);

    /** How many streams {@link #sibling} chooses from. */
    default int siblings() {
        return 1;
    }

    /** Any stream of the same tenant, for an operation that appends to several. */
    default int sibling(int stream, long draw) {
        return stream;
    }

    long durationNanos();

    /** About how many requests a second it makes. */
    double requestsPerSecond();

    /** Whether some operation refers to its stream's last append. */
    boolean looksBack();

    /** The operations in order of time, starting over for as long as it is asked. */
    Supplier<Op> operations(long seed);
}
