package dev.hawser.archive.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.archive.pages.PageCache;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.Shelf;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.ids.Id128;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeadsCacheTest {
    private static final int A_WHILE = 80;

    /** A page that stays for a while reaches the old generation, and only a full collection frees it. */
    @Test
    void fewPagesOfTooManyHeadsStayInTheCacheButNoLookupReadsOneTwice() {
        SampleShard shard = new SampleShard();
        shard.archive(shard.volume(true, 1200, () -> shard.anyEvents(1_000_000)));
        List<PageRef> reads = new ArrayList<>();
        PageReader pages = new PageReader(SampleShard.SHARD, shard.objects, new PageCache(1 << 20), new Shelf(page -> {
            reads.add(page);
            return shard.objects.page(page);
        }, (_, _) -> {}));
        List<Id128> streams = new ArrayList<>(shard.versions.keySet());
        Collections.shuffle(streams, shard.random);
        int stayed = 0;
        for (Id128 stream : streams.subList(0, 10_000)) {
            assertNotNull(StreamHead.find(pages, shard.base, stream));
            int count = reads.size();
            assertNotNull(StreamHead.find(pages, shard.base, stream));
            assertEquals(count, reads.size());
            stayed += count > A_WHILE && pages.isCached(reads.get(count - A_WHILE)) ? 1 : 0;
        }
        assertTrue(reads.size() > 5000 && stayed < 2500, stayed + " stayed, with " + reads.size() + " reads");
    }
}
