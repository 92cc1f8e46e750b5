package dev.hawser.storage.impl;

import dev.hawser.protocol.archive.PageRef;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.DiskState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cache on disk that takes no heap: a page's hash chooses a few slots of a sparse file, and is all that tells it from
 * another. Nothing is synced, and a failure is only a miss. Safe from any thread.
 */
final class SlotFile {
    /** A page of filters. The few that are larger run on over the next slots. */
    private static final int SLOT_BYTES = 4 << 10;
    private static final int MOST_PAGE_BYTES = 36 << 10;
    /** With one, two busy pages in the same slot would drive each other out for ever. */
    private static final int WAYS = 4;

    private final Disk disk;
    private final DiskState state;
    private final String name;
    private final long slots;
    private final AtomicInteger evictions = new AtomicInteger();

    /** The count of slots is a power of two, so that it seldom differs between starts. */
    SlotFile(Disk disk, DiskState state, String name, long mostBytes) {
        this.disk = disk;
        this.state = state;
        this.name = name;
        slots = Long.highestOneBit(Math.max(1, (mostBytes - MOST_PAGE_BYTES) / SLOT_BYTES));
    }

    /** The page, if one of its slots holds what has its hash. */
    byte @Nullable [] get(PageRef page) {
        for (int way = 0; way < WAYS && page.length() <= MOST_PAGE_BYTES; way++) {
            byte[] held = read(page, way, page.length());
            if (isEmpty(held)) {
                break;
            } else if (page.matches(held)) {
                return held;
            }
        }
        return null;
    }

    void put(PageRef page, byte[] bytes) {
        if (bytes.length <= MOST_PAGE_BYTES && !state.isShortOfSpace()) {
            int way = IntStream.range(0, WAYS).filter(each -> isEmpty(read(page, each, Long.BYTES))).findFirst()
                    .orElseGet(() -> evictions.getAndIncrement() & (WAYS - 1));
            try (Disk.Output out = disk.open(name, Disk.Access.CACHED)) {
                out.write(offset(page, way), ByteBuffer.wrap(bytes));
            } catch (IOException e) {
                // The log will meet the same fault, and report it.
            }
        }
    }

    private byte[] read(PageRef page, int way, int length) {
        try {
            return disk.readPart(name, offset(page, way), length);
        } catch (IOException missing) {
            return new byte[0];
        }
    }

    /** No page begins with this many zeros. */
    private static boolean isEmpty(byte[] held) {
        return IntStream.range(0, Math.min(Long.BYTES, held.length)).allMatch(at -> held[at] == 0);
    }

    private long offset(PageRef page, int way) {
        return ((page.hash().a() >>> (way * Byte.SIZE)) & (slots - 1)) * SLOT_BYTES;
    }
}
