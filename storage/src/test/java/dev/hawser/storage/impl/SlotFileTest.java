package dev.hawser.storage.impl;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.DiskState;
import dev.hawser.storage.disk.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlotFileTest {
    private static final int MOST_BYTES = 4 << 20;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Disk disk = new SimulatedDisk(1).mount();
    private SlotFile file;

    SlotFileTest() throws IOException {
        open(MOST_BYTES);
    }

    private void open(long mostBytes) throws IOException {
        file = new SlotFile(disk, new DiskState(disk, 0, () -> {}), "filters", mostBytes);
    }

    private byte[] newPage() {
        byte[] bytes = new byte[1000];
        random.nextBytes(bytes);
        return bytes;
    }

    private static PageRef ref(byte[] page) {
        return PageRef.of(new ObjectId(1, 1), page, 0, page.length);
    }

    /** Returns whether it was there. */
    private boolean use(byte[] page) {
        byte[] held = file.get(ref(page));
        if (held == null) {
            file.put(ref(page), page);
        } else {
            assertArrayEquals(page, held);
        }
        return held != null;
    }

    @Test
    void busyPagesComeToStayInAFileThatOthersHaveFilled() throws IOException {
        Stream.generate(this::newPage).limit(1000).forEach(this::use);
        List<byte[]> busy = Stream.generate(this::newPage).limit(24).toList();
        for (int round = 0; round < 20; round++) {
            busy.forEach(this::use);
        }
        assertTrue(busy.stream().allMatch(this::use));
        assertTrue(disk.size("filters") <= MOST_BYTES);
    }

    @Test
    void theFileGrowsWithWhatItHoldsAndKeepsItThroughARestart() throws IOException {
        open(1L << 30);
        List<byte[]> pages = Stream.generate(this::newPage).limit(4000).toList();
        pages.forEach(this::use);
        assertTrue(disk.size("filters") <= 65 << 20, disk.size("filters") + " bytes");

        open(1L << 30);
        long found = pages.stream().filter(this::use).count();
        assertTrue(found >= 3900, found + " were kept");
    }

    @Test
    void aDamagedPageIsAMiss() throws IOException {
        byte[] page = newPage();
        use(page);
        try (Disk.Output out = disk.open("filters", Disk.Access.CACHED)) {
            out.write(disk.size("filters") - 1, ByteBuffer.wrap(new byte[]{(byte) ~page[page.length - 1]}));
        }
        assertNull(file.get(ref(page)));
    }
}
