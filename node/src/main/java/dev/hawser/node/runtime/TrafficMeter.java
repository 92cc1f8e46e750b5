package dev.hawser.node.runtime;

import dev.hawser.admin.NodeTraffic;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Turns a node's counts since its start into those of the last half minute. Thread-safe. */
public final class TrafficMeter {
    public static final int TICK_SECONDS = 5;
    private static final int KEPT = 6;

    private record Sample(long nanos, long[] appends, long[] reads, long[] syncs, long refused) {}

    private final Latencies.OfNode latencies;
    private final LongSupplier refused;
    private final LongSupplier nanos;
    private final Deque<Sample> samples = new ArrayDeque<>();

    public TrafficMeter(Latencies.OfNode latencies, LongSupplier refused, LongSupplier nanos) {
        this.latencies = latencies;
        this.refused = refused;
        this.nanos = nanos;
        samples.add(sample());
    }

    public synchronized void tick() {
        samples.add(sample());
        if (samples.size() > KEPT) {
            samples.remove();
        }
    }

    public synchronized NodeTraffic recent() {
        Sample from = samples.element();
        Sample to = sample();
        return new NodeTraffic(TimeUnit.NANOSECONDS.toMillis(to.nanos - from.nanos),
                Latencies.between(from.appends, to.appends), Latencies.between(from.reads, to.reads),
                Latencies.between(from.syncs, to.syncs), to.refused - from.refused);
    }

    private Sample sample() {
        return new Sample(nanos.getAsLong(), latencies.appends().counts(), latencies.reads().counts(),
                latencies.syncs().counts(), refused.getAsLong());
    }
}
