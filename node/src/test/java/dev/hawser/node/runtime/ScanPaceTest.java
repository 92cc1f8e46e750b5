package dev.hawser.node.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.engine.loop.MachineLoad;
import dev.hawser.pools.Payer;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScanPaceTest {
    private static final Payer ACME = Payer.tenant("acme");

    private static long restMillis(double pageMillis, double cores, double idle, double stolen) {
        return ScanPace.restNanos(ACME, (long) (pageMillis * 1e6), new MachineLoad(cores, idle, stolen), 1) / 1_000_000;
    }

    @Test
    void aScanRestsOnlyWhileTheMachineIsShortOfTime() {
        assertEquals(0, restMillis(10, 1, 0.3, 0));
        assertEquals(323, restMillis(10, 1, 0, 0.2));
        assertEquals(92, restMillis(10, 1, 0.2, 0.05));
    }

    @Test
    void aReaderOfAllTenantsKeepsAQuarterOfAFullCoreUnlessTheHostHoldsItBack() {
        assertEquals(28, ScanPace.restNanos(Payer.OPERATORS, 10_000_000, new MachineLoad(1, 0, 0), 1) / 1_000_000);
        assertEquals(323, ScanPace.restNanos(Payer.OPERATORS, 10_000_000, new MachineLoad(1, 0, 0.2), 1) / 1_000_000);
        assertEquals(230, restMillis(10, 1, 0, 0));
    }

    @Test
    void shortReadsNeverRestAndNoPageRestsForLong() {
        assertEquals(0, restMillis(1, 1, 0, 0.2));
        assertEquals(1000, restMillis(500, 1, 0, 0.2));
    }

    /** Each scan asks for its next page of 10 ms as soon as it may, on a clock that the test keeps. */
    @ParameterizedTest
    @CsvSource({"1, 1", "1, 2", "1, 40", "4, 10", "16, 12"})
    void scansTogetherTakeOneShareOfAMachineWithNoRoom(int cores, int scans) {
        record Due(long at, Runnable task) {}
        long page = 10_000_000;
        long end = 600_000_000_000L;
        Queue<Due> due = new PriorityQueue<>(Comparator.comparingLong(Due::at));
        AtomicLong now = new AtomicLong();
        AtomicLong cpu = new AtomicLong();
        try (ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(1) {
            @Override
            public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
                due.add(new Due(now.get() + page + unit.toNanos(delay), task));
                return null;
            }
        }) {
            ScanPace pace = new ScanPace(() -> new MachineLoad(cores, 0, 0.2), timer, cpu::get);
            Runnable scan = new Runnable() {
                @Override
                public void run() {
                    pace.run(ACME, () -> cpu.addAndGet(page), () -> due.add(new Due(now.get(), this)));
                }
            };
            IntStream.range(0, scans).forEach(_ -> due.add(new Due(0, scan)));
            while (now.get() < end) {
                Due next = due.remove();
                now.set(next.at);
                next.task.run();
            }
        }
        assertEquals(0.03, (double) cpu.get() / end / cores, 0.003);
    }

    @Test
    void oneThreadOfALargeMachineIsWithinItsShareAlready() {
        assertEquals(73, restMillis(10, 4, 0, 0.2));
        assertEquals(0, restMillis(10, 64, 0, 0.2));
    }
}
