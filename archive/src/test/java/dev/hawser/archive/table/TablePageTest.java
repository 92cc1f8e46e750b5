package dev.hawser.archive.table;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.archive.pages.PageCache;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.wire.WireWriter;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class TablePageTest {
    @Test
    void aPageOfLongSimilarKeysIsCachedOnlyIfTheyAllFit() {
        WireWriter out = new WireWriter().number(0).bytes(new byte[250]).bytes(new byte[1]);
        for (int last = 1; last < 200; last++) {
            out.number(249).bytes(new byte[]{(byte) last}).bytes(new byte[1]);
        }
        assertEquals(2, fetchesForTwoReads(out.toBytes(), 200 * 250));
        assertEquals(1, fetchesForTwoReads(out.toBytes(), 200 * 400));
    }

    private static int fetchesForTwoReads(byte[] page, int cacheBytes) {
        AtomicInteger fetches = new AtomicInteger();
        PageReader reader = new PageReader(0, (_, _, _) -> {
            fetches.incrementAndGet();
            return page;
        }, new PageCache(cacheBytes));
        for (int i = 0; i < 2; i++) {
            reader.decoded(PageRef.of(new ObjectId(1, 1), page, 0, page.length), TablePage.KIND);
        }
        return fetches.get();
    }
}
