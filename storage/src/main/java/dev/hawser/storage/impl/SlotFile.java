package dev.hawser.storage.impl;

import dev.hawser.protocol.archive.PageRef;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.DiskState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cache on disk that takes no heap: a page's hash chooses a few slots of a sparse file, and is all that tells it from
 * another. Nothing is synced, and a failure is only a miss. The file doubles as it fills, since a copy may write out its holes.
 * Safe from any thread.
 */
final class SlotFile {
    /** A page of filters. The few that are larger run on over the next slots. */
    private static final int SLOT_BYTES = 4 << 10;
    private static final int MOST_PAGE_BYTES = 36 << 10;
    /** With one, two busy pages in the same slot would drive each other out for ever. */
    private static final int WAYS = 4;
    private static final int FEWEST_SLOTS = 4096;
    private static final int SAMPLE_PAGES = 256;
    /** A page is also sought where it lay before the last two doublings. */
    private static final int SIZES_SOUGHT = 3;

    private final Disk disk;
    private final DiskState state;
    private final String name;
    private final long mostSlots;
    private volatile long slots;
    /** Of the latest pages put, how many there were, and how many found their first slot taken. */
    private int sampled;
    private int crowded;
    private final AtomicInteger evictions = new AtomicInteger();

    /** The count of slots is a power of two, so that it seldom differs between starts. */
    SlotFile(Disk disk, DiskState state, String name, long mostBytes) throws IOException {
        this.disk = disk;
        this.state = state;
        this.name = name;
        mostSlots = slotsWithin(mostBytes);
        long size = disk.list().contains(name) ? disk.size(name) : 0;
        slots = Math.min(mostSlots, Math.max(FEWEST_SLOTS, 2 * slotsWithin(size)));
    }

    private static long slotsWithin(long bytes) {
        return Long.highestOneBit(Math.max(1, (bytes - MOST_PAGE_BYTES) / SLOT_BYTES));
    }

    /** The page, if one of its slots holds what has its hash. */
    byte @Nullable [] get(PageRef page) {
        long now = slots;
        byte[] held = get(page, now, true);
        for (int back = 1; held == null && back < SIZES_SOUGHT && now >> back >= FEWEST_SLOTS; back++) {
            held = get(page, now >> back, true);
            if (held != null) {
                put(page, held);
            }
        }
        return held;
    }

    /** The same without waiting for the disk, so null says nothing. */
    byte @Nullable [] getFromMemory(PageRef page) {
        return get(page, slots, false);
    }

    private byte @Nullable [] get(PageRef page, long among, boolean mayWait) {
        for (int way = 0; way < WAYS && page.length() <= MOST_PAGE_BYTES; way++) {
            long offset = offset(page, way, among);
            byte[] held = mayWait ? read(offset, page.length()) : disk.readPartIfCached(name, offset, page.length());
            if (held == null || isEmpty(held)) {
                break;
            } else if (page.matches(held)) {
                return held;
            }
        }
        return null;
    }

    void put(PageRef page, byte[] bytes) {
        if (bytes.length <= MOST_PAGE_BYTES && !state.isShortOfSpace()) {
            long among = slots;
            int way = IntStream.range(0, WAYS).filter(each -> isEmpty(read(offset(page, each, among), Long.BYTES)))
                    .findFirst()
                    .orElseGet(() -> evictions.getAndIncrement() & (WAYS - 1));
            count(way > 0);
            try (Disk.Output out = disk.open(name, Disk.Access.CACHED)) {
                out.write(offset(page, way, among), ByteBuffer.wrap(bytes));
            } catch (IOException e) {
                // The log will meet the same fault, and report it.
            }
        }
    }

    /** At a third full, one page in eighty drives out another. */
    private synchronized void count(boolean firstWasTaken) {
        crowded += firstWasTaken ? 1 : 0;
        if (++sampled == SAMPLE_PAGES) {
            long now = slots;
            slots = 3 * crowded > sampled ? Math.min(mostSlots, 2 * now) : now;
            sampled = 0;
            crowded = 0;
        }
    }

    private byte[] read(long offset, int length) {
        try {
            return disk.readPart(name, offset, length);
        } catch (IOException missing) {
            return new byte[0];
        }
    }

    /** No page begins with this many zeros. */
    private static boolean isEmpty(byte[] held) {
        int length = Math.min(Long.BYTES, held.length);
        return Arrays.equals(held, 0, length, new byte[Long.BYTES], 0, length);
    }

    private static long offset(PageRef page, int way, long among) {
        return ((page.hash().a() >>> (way * Byte.SIZE)) & (among - 1)) * SLOT_BYTES;
    }
}
