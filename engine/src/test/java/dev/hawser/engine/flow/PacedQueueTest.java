package dev.hawser.engine.flow;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Reply;
import dev.hawser.engine.loop.Settings;
import dev.hawser.pools.Payer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How tenants share the least pace of the archive. Each sends one append at a time, which commits in a millisecond. */
class PacedQueueTest {
    private static final long MILLI = 1_000_000;
    private static final int SECONDS = 100;
    private static final long PACED_BYTES = SECONDS * (256L << 10);
    private static final int LARGEST = 1_800_000;

    private final class Tenant implements FairQueue.Waiter {
        final Payer payer = Payer.tenant("t" + tenants++);
        final FairQueue.Lane lane = new FairQueue.Lane();
        final int appendBytes;
        long bytes;
        long longestWait;

        Tenant(int appendBytes) {
            this.appendBytes = appendBytes;
            queue.place(lane, List.of(1, 2, 3));
        }

        void append() {
            queue.submit(payer, lane, appendBytes, this);
        }

        @Override
        public void proceed(long waitedNanos) {
            bytes += appendBytes;
            longestWait = Math.max(longestWait, waitedNanos);
            FairQueue.Account account = queue.proposed(payer, lane, appendBytes);
            commits.add(() -> {
                queue.committed(account, lane, appendBytes, MILLI);
                append();
            });
        }

        @Override
        public void refuse(Reply.Failure refusal) {
            throw new AssertionError(refusal);
        }
    }

    private final ArrayDeque<Runnable> commits = new ArrayDeque<>();
    private long now;
    private int tenants;
    private final FairQueue queue = new FairQueue(Settings.of(1, 600, 600_000, 4L << 30, 8), () -> now, () -> true,
            _ -> 0, _ -> {});

    private void runAtThePace(List<Tenant> all) {
        queue.archivePace.setRoom(0);
        all.forEach(Tenant::append);
        for (; now < SECONDS * 1000 * MILLI; now += MILLI) {
            IntStream.range(0, commits.size()).forEach(_ -> commits.remove().run());
            queue.advance();
        }
        long bytes = all.stream().mapToLong(tenant -> tenant.bytes).sum();
        assertTrue(Math.abs(bytes - PACED_BYTES) < 2 * LARGEST, bytes + " bytes");
    }

    @Test
    void smallAppendsDoNotWaitForTheDebtOfLargeOnes() {
        Tenant neighbour = new Tenant(100);
        List<Tenant> heavy = List.of(new Tenant(LARGEST), new Tenant(LARGEST));
        runAtThePace(List.of(heavy.getFirst(), heavy.getLast(), neighbour));
        assertTrue(neighbour.longestWait < 50 * MILLI, neighbour.longestWait / MILLI + " ms");
        assertTrue(heavy.stream().allMatch(tenant -> tenant.bytes > PACED_BYTES / 4));
    }

    @Test
    void norDoManySmallOnesShutALargeOneOut() {
        Tenant heavy = new Tenant(200_000);
        runAtThePace(Stream.concat(Stream.generate(() -> new Tenant(4000)).limit(9), Stream.of(heavy)).toList());
        assertTrue(heavy.bytes > PACED_BYTES / 20, heavy.bytes + " bytes");
    }

    /** It takes a few reviews to see that archiving is behind, and a small disk could be full by then. */
    @ParameterizedTest
    @CsvSource({"64, false", "4096, true"})
    void appendsTakeAboutOneSlackASecondWhileTheArchiveKeepsUp(long slackMebibytes, boolean isUnhindered) {
        Tenant heavy = new Tenant(1 << 20);
        heavy.append();
        for (; now < 10_000 * MILLI; now += MILLI) {
            if (now % (1000 * MILLI) == 0) {
                queue.archivePace.review(0, 0, slackMebibytes << 20, false, now);
            }
            IntStream.range(0, commits.size()).forEach(_ -> commits.remove().run());
            queue.advance();
        }
        long perSecond = (heavy.bytes >> 20) / 10;
        assertTrue(isUnhindered ? perSecond >= 1000 : perSecond >= 64 && perSecond < 2 * 64,
                perSecond + " MiB a second");
        assertFalse(queue.archivePace.holdsBack(now));
    }
}
