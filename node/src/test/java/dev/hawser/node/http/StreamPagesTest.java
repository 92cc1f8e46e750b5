package dev.hawser.node.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.feed.ReadAhead;
import dev.hawser.pools.Payer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever was fetched ahead, a page must be one that the stream's replica could have given just now. */
class StreamPagesTest implements Backend {
    private static final byte[][] DATA = {new byte[2000], new byte[90_000]};

    private final StreamPages pages = new StreamPages(this, new ReadAhead(64 << 20));
    private long head = 3000;
    private boolean revoked;
    private long firstKept;
    /** The versions after this one were lost, and written again. */
    private long recoveredAt = Long.MAX_VALUE;
    private int confirmations;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLongReadSeesEveryVersionOnceAndTheNewestHead(boolean backward) {
        long expected = backward ? head : 1;
        for (long from = backward ? head + 50 : 1; from != 0;) {
            head += 3;
            expected = backward && from > expected ? head : expected;
            Reply.Page page = (Reply.Page) read(from, backward);
            for (StoredEvent event : page.events()) {
                assertEquals(stored(expected), event);
                expected += backward ? -1 : 1;
            }
            assertEquals(head, page.head());
            assertEquals("at " + head, page.token());
            from = page.next();
            assertTrue(from == 0 || page.events().size() == 100
                    || StoredEvent.dataBytes(page.events()) >= Limits.PAGE_BYTES / 2);
        }
        assertEquals(backward ? 0 : head + 1, expected);
        assertTrue(confirmations > 40, "few pages were fetched ahead");
    }

    @Test
    void aRevokedKeyGetsNothingThatWasFetchedForIt() {
        LongStream.of(1, 101, 201).forEach(from -> read(from, false));
        assertEquals(2, confirmations);
        revoked = true;
        assertEquals(ErrorCode.UNAUTHENTICATED, ((Reply.Failure) read(301, false)).code());
    }

    @Test
    void nothingIsServedThatARecoveryHasLost() {
        LongStream.of(1, 101, 201).forEach(from -> read(from, false));
        recoveredAt = 350;
        assertEquals(stored(400), ((Reply.Page) read(301, false)).events().getLast());
    }

    @Test
    void orThatHasExpired() {
        LongStream.of(900, 800, 700).forEach(from -> read(from, true));
        firstKept = 550;
        assertEquals(stored(550), ((Reply.Page) read(600, true)).events().getLast());
    }

    private Reply read(long from, boolean backward) {
        return pages.read(new Request.Read("key", "t", "s", from, 100, backward, null)).join();
    }

    /** Small events, with a stretch of large ones. */
    private StoredEvent stored(long version) {
        return new StoredEvent("t", "s", version, version, 0,
                Event.binary(version > recoveredAt ? "again" : "e", "", DATA[version / 200 == 5 ? 1 : 0]));
    }

    @Override
    public CompletableFuture<Reply> send(Request request) {
        Request.Read read = (Request.Read) request;
        confirmations += read.limit() == 1 ? 1 : 0;
        List<StoredEvent> events = new ArrayList<>();
        long version = read.backward() ? Math.min(read.from(), head) : read.from();
        for (; version >= Math.max(1, firstKept) && version <= head && events.size() < read.limit()
                && StoredEvent.dataBytes(events) < Limits.PAGE_BYTES; version += read.backward() ? -1 : 1) {
            events.add(stored(version));
        }
        return CompletableFuture.completedFuture(revoked
                ? Reply.Failure.of(ErrorCode.UNAUTHENTICATED, "revoked")
                : new Reply.Page(events, version > head ? 0 : version, head, "at " + head, 1));
    }

    @Override
    public String cluster() {
        return "c";
    }

    @Override
    public Caller identify(String key) {
        return Caller.KNOWN;
    }

    @Override
    public CompletableFuture<Written> write(Request.Write append, boolean strictly) {
        return send(append).thenApply(reply -> new Written(reply, null));
    }

    @Override
    public Payer payer(String key, String tenant) {
        return Payer.STRANGERS;
    }

    @Override
    public Executor bulk(Payer payer) {
        return Runnable::run;
    }
}
