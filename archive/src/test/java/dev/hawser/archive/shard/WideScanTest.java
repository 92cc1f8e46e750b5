package dev.hawser.archive.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.Spool;
import dev.hawser.protocol.log.Coverage;
import dev.hawser.protocol.log.Entry;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader that is inside many volumes at once, as a feed of many shards is, beside a cache that holds two. */
class WideScanTest {
    private static final int VOLUMES = 12;
    private static final int PAGE_ENTRIES = 25;

    private final SampleShard shard = new SampleShard();
    private final MemoryFiles disk = new MemoryFiles();
    private final PageReader indexPages = shard.pages();
    private final PageReader volumePages = shard.pages(3 << 20);
    private long now;
    private final Spool spool = new Spool(disk, () -> now);
    private long volumeBytes;

    private void archive(boolean byTenant) {
        for (int volume = 0; volume < VOLUMES; volume++) {
            shard.archive(shard.volume(byTenant, 12, () -> shard.events(SampleShard.tenant(shard.random.nextInt(6)),
                    "s" + shard.random.nextInt(200), 1, shard.noise(2048))));
            volumeBytes += shard.base.volumeBytes();
        }
    }

    /** Reads a page of each volume in turn, and returns how often it has fetched each byte. */
    private double scan(Runnable afterEachRound) {
        int each = shard.entries.size() / VOLUMES;
        for (int from = 0; from < each; from += PAGE_ENTRIES) {
            for (int start = 0; start < shard.entries.size(); start += each) {
                readPage(start + from, start + Math.min(each, from + PAGE_ENTRIES));
            }
            afterEachRound.run();
        }
        return (double) shard.fetchedBytes / volumeBytes;
    }

    private void readPage(int after, int through) {
        ArchivedLog log = new ArchivedLog(SampleShard.CLUSTER, shard.base, indexPages, volumePages, Coverage.NONE,
                spool);
        for (Entry entry : shard.entries.subList(after, through)) {
            assertEquals(entry.position(), log.slot(entry.index()).position());
            assertEquals(entry.position(), log.entry(entry.index()).position());
        }
    }

    private void sweepAfter(int seconds) {
        now += TimeUnit.SECONDS.toNanos(seconds);
        spool.sweep();
    }

    private static void assertAtMost(double most, double times) {
        assertTrue(times <= most, "each byte was fetched " + times + " times");
    }

    @Test
    void eachByteIsFetchedOnceAndAVolumeThatHasBeenReadIsDeleted() {
        archive(true);
        assertAtMost(1.05, scan(() -> sweepAfter(10)));
        assertEquals(0, disk.bytes());
    }

    /** The windows of so small a cache overlap by half. */
    @Test
    void soAreVolumesOfEarlierReleases() {
        archive(false);
        assertAtMost(2.1, scan(() -> sweepAfter(10)));
    }

    /** A page of bodies holds about four entries, from all over its volume. */
    @ParameterizedTest
    @ValueSource(ints = {0, 10 << 20})
    void withoutRoomAVolumeCostsOnlyThePagesThatAreNearlyDue(int room) {
        archive(true);
        disk.room = room;
        assertAtMost(room == 0 ? 8 : 5, scan(() -> assertTrue(disk.bytes() <= room)));
    }

    @Test
    void aDiskThatFailsIsAsOneWithoutRoom() {
        archive(true);
        disk.failsWrites = true;
        assertAtMost(8, scan(() -> sweepAfter(1)));
    }

    @Test
    void whatTheDiskHasDamagedIsFetchedAgain() {
        archive(true);
        assertAtMost(3, scan(() -> disk.files.values().stream().limit(1)
                .forEach(file -> file[shard.random.nextInt(file.length)] ^= 1)));
    }

    @Test
    void aVolumeIsDeletedWhenItsReaderHasGoneOrTheDiskNeedsTheRoom() {
        archive(true);
        readPage(0, PAGE_ENTRIES);
        sweepAfter(100);
        assertFalse(disk.files.isEmpty());
        sweepAfter(20);
        assertTrue(disk.files.isEmpty());

        readPage(1000, 1000 + PAGE_ENTRIES);
        assertFalse(disk.files.isEmpty());
        disk.room = 0;
        sweepAfter(0);
        assertTrue(disk.files.isEmpty());
    }
}
