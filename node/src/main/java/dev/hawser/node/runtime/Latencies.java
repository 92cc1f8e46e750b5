package dev.hawser.node.runtime;

import dev.hawser.admin.NodeTraffic;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How long one kind of work has taken since the node started, as a histogram. Thread-safe. */
public final class Latencies {
    /** Those of one node. Requests count only if they succeed, from their arrival until their reply is ready. */
    public record OfNode(Latencies appends, Latencies reads, Latencies syncs, Latencies loopTurns) {
        public OfNode() {
            this(new Latencies(), new Latencies(), new Latencies(), new Latencies());
        }
    }

    public static final long LONGEST_MICROS = 5_000_000;

    private static final long[] BOUND_MICROS = {100, 250, 500, 1000, 2500, 5000, 10_000, 25_000, 50_000, 100_000,
            250_000,
            1_000_000, LONGEST_MICROS};

    private final LongAdder[] counts = Stream.generate(LongAdder::new).limit(BOUND_MICROS.length + 1)
            .toArray(LongAdder[]::new);
    private final LongAdder totalNanos = new LongAdder();

    public void record(long nanos) {
        int bucket = 0;
        while (bucket < BOUND_MICROS.length && nanos > BOUND_MICROS[bucket] * 1000) {
            bucket++;
        }
        counts[bucket].increment();
        totalNanos.add(nanos);
    }

    /** The work that was done between two results of {@link #counts()}. */
    static NodeTraffic.Work between(long[] before, long[] after) {
        long[] atMost = new long[after.length];
        Arrays.setAll(atMost, bucket -> (bucket == 0 ? 0 : atMost[bucket - 1]) + after[bucket] - before[bucket]);
        long count = atMost[atMost.length - 1];
        return count == 0
                ? new NodeTraffic.Work(0, 0, 0)
                : new NodeTraffic.Work(count, boundOf(atMost, Math.ceilDiv(count, 2)),
                        boundOf(atMost, Math.ceilDiv(99 * count, 100)));
    }

    private static long boundOf(long[] atMost, long rank) {
        return IntStream.range(0, BOUND_MICROS.length).filter(bucket -> atMost[bucket] >= rank)
                .mapToLong(bucket -> BOUND_MICROS[bucket]).findFirst().orElse(NodeTraffic.Work.SLOWER);
    }

    /** Each bucket's upper bound, in seconds. The last is infinite. */
    public static double[] bounds() {
        return DoubleStream.concat(Arrays.stream(BOUND_MICROS).mapToDouble(micros -> micros / 1e6),
                DoubleStream.of(Double.POSITIVE_INFINITY)).toArray();
    }

    public long[] counts() {
        return Stream.of(counts).mapToLong(LongAdder::sum).toArray();
    }

    public double totalSeconds() {
        return (double) totalNanos.sum() / 1e9;
    }
}
