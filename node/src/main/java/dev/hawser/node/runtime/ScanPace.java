package dev.hawser.node.runtime;

import dev.hawser.engine.loop.MachineLoad;
import dev.hawser.pools.Payer;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Makes a payer rest after each long page while the machine is short of time. A thread's share does not bound a scan: on a small
 * machine its reads cost the kernel and the host three times what they cost the thread, and one export held up a leader's appends for
 * 8 s: journal/sixty-boxes.md. Scans that run side by side divide one share.
 */
final class ScanPace implements FairExecutor.Pace {
    /** With this much room, scans run as fast as they can. */
    private static final double AMPLE_ROOM = 0.25;
    /** With no room, all scans' threads together have about this share of the machine. */
    private static final double LEAST_SHARE = 0.03;
    /** A reader of all tenants must outrun the appends, and an event costs it about an eighth of what it cost them: journal/wide-feeds.md. */
    private static final double WHOLE_LOG_SHARE = 0.2;
    private static final long LONG_PAGE_NANOS = 2_000_000;
    private static final long MOST_REST_NANOS = 1_000_000_000;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Supplier<MachineLoad> machine;
    private final ScheduledExecutorService timer;
    private final LongSupplier cpuNanos;
    /** The turns that are being paced, running or resting. */
    private final AtomicInteger turns = new AtomicInteger();

    ScanPace(Supplier<MachineLoad> machine, ScheduledExecutorService timer) {
        this(machine, timer, THREADS::getCurrentThreadCpuTime);
    }

    ScanPace(Supplier<MachineLoad> machine, ScheduledExecutorService timer, LongSupplier cpuNanos) {
        this.cpuNanos = cpuNanos;
        this.machine = machine;
        this.timer = timer;
    }

    @Override
    public void run(Payer payer, Runnable work, Runnable rested) {
        MachineLoad before = machine.get();
        if (before.room() >= AMPLE_ROOM) {
            FairExecutor.Pace.NONE.run(payer, work, rested);
            return;
        }
        turns.incrementAndGet();
        Runnable done = () -> {
            turns.decrementAndGet();
            rested.run();
        };
        long began = cpuNanos.getAsLong();
        try {
            work.run();
        } finally {
            // The page itself fills the core, so the machine is judged by what it had to spare before.
            long rest = restNanos(payer, cpuNanos.getAsLong() - began, before, turns.get());
            if (rest > 0) {
                var _ = timer.schedule(done, rest, TimeUnit.NANOSECONDS);
            } else {
                done.run();
            }
        }
    }

    static long restNanos(Payer payer, long cpuNanos, MachineLoad load, int turns) {
        boolean forAllTenants = payer.kind() == Payer.Kind.OPERATORS || payer.kind() == Payer.Kind.CREDENTIAL;
        double share = forAllTenants && !load.isThrottled() ? WHOLE_LOG_SHARE : LEAST_SHARE;
        double strain = MachineLoad.strain(load.room(), AMPLE_ROOM);
        double coresEach = Math.max(1, load.cores()) / (1 - strain + strain / share) / turns;
        return cpuNanos < LONG_PAGE_NANOS
                ? 0
                : Math.clamp((long) (cpuNanos / coresEach - cpuNanos), 0, turns * MOST_REST_NANOS);
    }
}
