package dev.hawser.lab.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;

class ArithmeticTest {
    private static final long MS = 1_000_000;

    @Test
    void theStandardLoadHasItsRateItsSkewAndItsWidths() throws IOException {
        LoadOptions load = new LoadOptions();
        load.rate = 100_000;
        load.seconds = 2;
        Workload workload = load.workload(true);
        List<Op> ops = Stream.generate(workload.operations(1)).takeWhile(op -> op.atNanos() < 2000 * MS).toList();
        assertEquals(200_000, ops.size(), 2000);
        // The 40,000th harmonic number is 11.17.
        assertEquals(ops.size() / 11.17,
                (double) ops.stream().filter(op -> workload.tenantOf(op.stream()) == 0).count(), 600);
        int[] widths = load.widths(workload, 4096);
        assertEquals(List.of(64, 46, 10, 1), List.of(widths[0], widths[1], widths[9], widths[100]));
    }

    @Test
    void payloadsDoNotCompress() {
        Deflater deflater = new Deflater();
        deflater.setInput(new Payloads(1).event(0, 1, 2048).data());
        deflater.finish();
        assertTrue(deflater.deflate(new byte[4096]) >= 2048);
        deflater.end();
    }

    @Test
    void aBadWindowShowsThoughTheWholeRunHidesIt() {
        List<Latencies> seconds = Stream.generate(Latencies::new).limit(60).toList();
        seconds.forEach(second -> IntStream.range(0, 1000).forEach(_ -> second.answered(2 * MS)));
        // Neither fixed window, 0-4 or 5-9, would have 1% of misses.
        IntStream.range(0, 80).forEach(i -> seconds.get(4 + i % 2).missed());
        Report.Percentiles ms = Report.Percentiles.of(seconds, 10_000);
        assertEquals(2, ms.p99(), 0.02);
        assertEquals(10_000, ms.worstWindowP99());
        assertEquals(10_000, ms.p999());
    }

    @Test
    void aStallRunsFromTheLastProgressWhileWritesWait() {
        Stalls stalls = new Stalls(2);
        stalls.sent(0, -500);
        stalls.ended(0, 10, true);
        stalls.sent(0, 1000);
        stalls.sent(0, 1010);
        stalls.sent(0, 1020);
        stalls.ended(0, 1030, true);
        stalls.ended(0, 1100, false);
        stalls.ended(0, 1150, true);
        assertEquals(120, stalls.longestNanos());
    }

    @Test
    void eachSecondNamesItsLongestStall() {
        long ms = 1_000_000;
        Stalls stalls = new Stalls(3);
        stalls.sent(0, 1100 * ms);
        stalls.sent(1, 1200 * ms);
        stalls.sent(2, 4000 * ms);
        stalls.ended(0, 1500 * ms, true);
        stalls.ended(1, 3200 * ms, true);
        stalls.ended(2, 4100 * ms, true);
        assertEquals(List.of(new Stalls.Stall(1, 1, 2000)), stalls.notable());
    }
}
