package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.StoredEvent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ScanTest {
    private static final int HEAD = 200;

    private final SplittableRandom random = new SplittableRandom(3);
    private long head = HEAD;

    @Test
    void everyRangeComesOnceAndInOrderHoweverPagesAreCut() {
        for (int round = 0; round < 500; round++) {
            head = HEAD;
            boolean backward = random.nextBoolean();
            long from = random.nextInt(HEAD + 20);
            long most = 1L + random.nextInt(2 * HEAD);
            long first = backward ? (from == 0 ? HEAD : Math.min(from, HEAD)) : Math.max(from, 1);
            List<Long> seen = new ArrayList<>();
            new Scan(this::read, CompletableFuture::join, new ReadOptions(from, 1 + random.nextInt(30), backward, null),
                    most)
                    .forEachRemaining(page -> page.events().forEach(event -> seen.add(event.version())));
            assertEquals(LongStream.iterate(first, version -> version >= 1 && version <= HEAD,
                    version -> version + (backward ? -1 : 1)).limit(most).boxed().toList(), seen);
        }
    }

    @Test
    void aPageThatFailsIsNotSkipped() {
        Scan scan = new Scan(
                range -> range.from() == 2 ? CompletableFuture.failedFuture(new IOException()) : read(range),
                CompletableFuture::join, ReadOptions.forward().withLimit(1), HEAD);
        scan.next();
        assertThrows(CompletionException.class, scan::next);
        assertThrows(CompletionException.class, scan::next);
    }

    @Test
    void aSlowPageIsFollowedByOneOnly() {
        List<ReadOptions> asked = new ArrayList<>();
        new Scan(range -> {
            asked.add(range);
            return read(range).thenApplyAsync(page -> page,
                    CompletableFuture.delayedExecutor(2100, TimeUnit.MILLISECONDS));
        }, CompletableFuture::join, ReadOptions.forward().withLimit(1), HEAD).next();
        assertEquals(2, asked.size());
    }

    /** Cuts pages short at random, and grows by an event with each read. */
    private CompletableFuture<Reply.Page> read(ReadOptions range) {
        long version = range.descending()
                ? (range.from() == 0 ? head : Math.min(range.from(), head))
                : Math.max(range.from(), 1);
        List<StoredEvent> events = new ArrayList<>();
        int count = random.nextBoolean() ? range.limit() : 1 + random.nextInt(range.limit());
        for (; events.size() < count && version >= 1 && version <= head; version += range.descending() ? -1 : 1) {
            events.add(new StoredEvent("t", "s", version, 0, 0, Event.json("e", "", "1")));
        }
        return CompletableFuture
                .completedFuture(new Reply.Page(events, version > head ? 0 : version, head++, "token", 1));
    }
}
