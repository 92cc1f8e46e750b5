package dev.hawser.lab.bench;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/** Issues each operation when it is due, whatever has become of the earlier ones. */
final class Pacer {
    /** Above this rate, operations leave in small bursts: a wake-up for each would cost more than the requests. */
    private static final double BURSTS_ABOVE = 20_000;
    private static final double BURST_NANOS_PER_RATE = 5;
    private static final long LONGEST_BURST_NANOS = 1_000_000;

    private final long zero;
    private long[] longestLags = {};
    private double cores;

    /** @param zero when the warm-up ends, by {@link System#nanoTime()} */
    Pacer(long zero) {
        this.zero = zero;
    }

    /** Nanoseconds from the end of the warm-up. */
    long now() {
        return System.nanoTime() - zero;
    }

    void run(Workload workload, Part part, long seed, long warmUpNanos, ObjLongConsumer<Op> issue) {
        double rate = workload.requestsPerSecond() / part.count();
        long shortestSleep = rate > BURSTS_ABOVE
                ? Math.min((long) (rate * BURST_NANOS_PER_RATE), LONGEST_BURST_NANOS)
                : 0;
        SplittableRandom ramp = new SplittableRandom(seed + part.number());
        Supplier<Op> warmUp = workload.operations(~seed);
        // A part that joins late leaves out what it has missed.
        long joinedAt = now() + warmUpNanos;
        for (Op op = warmUp.get(); op.atNanos() < warmUpNanos; op = warmUp.get()) {
            // The load rises over the first half, so that cold code does not build a backlog that outlasts the warm-up.
            if (op.atNanos() >= joinedAt && part.owns(op.stream()) && ramp.nextLong(warmUpNanos) < 2 * op.atNanos()) {
                waitFor(op.atNanos() - warmUpNanos, shortestSleep);
                issue.accept(op, op.atNanos() - warmUpNanos);
            }
        }
        Supplier<Op> measured = workload.operations(seed);
        Duration cpuBefore = cpu();
        long end = workload.durationNanos();
        longestLags = new long[(int) Math.ceilDiv(end, Recorder.SECOND)];
        for (Op op = measured.get(); op.atNanos() < end; op = measured.get()) {
            if (part.owns(op.stream())) {
                int second = (int) (op.atNanos() / Recorder.SECOND);
                longestLags[second] = Math.max(longestLags[second], waitFor(op.atNanos(), shortestSleep));
                issue.accept(op, op.atNanos());
            }
        }
        waitFor(end, 0);
        cores = (double) cpu().minus(cpuBefore).toNanos() / now();
    }

    /** The latest that an operation of that second left. If it is large, this process and not the cluster was the limit. */
    double lagMillis(int second) {
        return second < longestLags.length ? longestLags[second] / 1e6 : 0;
    }

    /** The CPU that this process used. */
    double cores() {
        return cores;
    }

    /** Returns how late it is by then. */
    private long waitFor(long due, long shortestSleep) {
        long late = now() - due;
        for (; late < 0; late = now() - due) {
            LockSupport.parkNanos(Math.max(-late, shortestSleep));
        }
        return late;
    }

    private static Duration cpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    }
}
