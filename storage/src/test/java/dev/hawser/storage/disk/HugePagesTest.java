package dev.hawser.storage.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HugePagesTest {
    @Test
    void eachBufferIsItsOwnAndIsLeftAloneOnceGiven() throws InterruptedException {
        HugePages pages = new HugePages();
        List<ByteBuffer> given = new ArrayList<>();
        for (int i = 1; i <= 24; i++) {
            int bytes = i % 8 == 0 ? 2 * HugePages.PAGE_BYTES : HugePages.PAGE_BYTES;
            ByteBuffer buffer = pages.allocate(bytes);
            assertEquals(ByteBuffer.allocate(bytes), buffer);
            given.add(buffer.put(0, (byte) i));
            Thread.sleep(i % 3);
        }
        for (int i = 1; i <= given.size(); i++) {
            assertEquals(i, given.get(i - 1).get(0));
        }
    }
}
