package dev.hawser.lab.bench;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Poisson arrivals, over tenants drawn by Zipf's law and their streams drawn evenly. */
final class StandardLoad implements Workload {
    /** A retry repeats one of this many recent appends, so that some find it in flight and some find it done. */
    private static final int RECENT = 256;

    private final LoadOptions options;
    private final double[] shares;
    private final double[] cumulative;

    StandardLoad(LoadOptions options) {
        this.options = options;
        double[] weights = IntStream.rangeClosed(1, options.tenants())
                .mapToDouble(rank -> Math.pow(rank, -options.skew)).toArray();
        double total = Arrays.stream(weights).sum();
        shares = Arrays.stream(weights).map(weight -> weight / total).toArray();
        cumulative = shares.clone();
        for (int i = 1; i < cumulative.length; i++) {
            cumulative[i] += cumulative[i - 1];
        }
    }

    @Override
    public double[] shares() {
        return shares;
    }

    @Override
    public int streamCount() {
        return shares.length * options.streams;
    }

    @Override
    public int tenantOf(int stream) {
        return stream / options.streams;
    }

    @Override
    public long durationNanos() {
        return (long) (options.seconds * 1e9);
    }

    @Override
    public double requestsPerSecond() {
        return callsPerSecond() + options.rate * options.reads * (options.mixed ? options.singleShare() : 1);
    }

    private double callsPerSecond() {
        return options.rate * (options.singleShare() + (1 - options.singleShare()) / options.eventsPerCall());
    }

    @Override
    public int siblings() {
        return options.streams;
    }

    @Override
    public int sibling(int stream, long draw) {
        return tenantOf(stream) * options.streams + Math.floorMod(draw, options.streams);
    }

    @Override
    public boolean looksBack() {
        return options.retries > 0;
    }

    @Override
    public Supplier<Op> operations(long seed) {
        return new Supplier<>() {
            private final SplittableRandom random = new SplittableRandom(seed);
            private final int[] recent = new int[RECENT];
            private long appends;
            private double atNanos;

            @Override
            public Op get() {
                atNanos += random.nextExponential() * 1e9 / callsPerSecond();
                if (options.singleShare() < 1
                        && random.nextDouble() * callsPerSecond() >= options.rate * options.singleShare()) {
                    return new Op((long) atNanos,
                            options.mixed ? Op.Kind.USAGE : options.atomic != null ? Op.Kind.ATOMIC : Op.Kind.BATCH,
                            drawStream(random),
                            options.mixed ? LoadOptions.USAGE_BYTES : options.bytes, options.eventsPerCall());
                }
                double kind = random.nextDouble();
                if (kind < options.retries && appends > 0) {
                    int stream = recent[random.nextInt((int) Math.min(appends, RECENT))];
                    return new Op((long) atNanos, Op.Kind.RETRY, stream, options.bytes);
                }
                int stream = drawStream(random);
                recent[(int) (appends++ % RECENT)] = stream;
                return new Op((long) atNanos, 1 - kind <= options.conditional ? Op.Kind.APPEND_IF : Op.Kind.APPEND,
                        stream, options.bytes);
            }
        };
    }

    private int drawStream(SplittableRandom random) {
        int found = Arrays.binarySearch(cumulative, random.nextDouble());
        int tenant = Math.min(found < 0 ? -found - 1 : found, shares.length - 1);
        return tenant * options.streams + random.nextInt(options.streams);
    }
}
