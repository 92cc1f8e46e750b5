package dev.hawser.node.http;

import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.feed.ReadAhead;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads pages of streams. A caller who asks for one long page after another finds the next ones fetched. */
record StreamPages(Backend backend, ReadAhead ahead) {
    /** A page that a guess leaves short of both this and its limit is fetched afresh. */
    private static final int FULL_ENOUGH_BYTES = Limits.PAGE_BYTES / 2;

    /** Positions rise along the read, so those of a backward one are its versions, negated. */
    private record Versions(Backend backend, String key, String tenant, String stream, int step,
            int limit) implements ReadAhead.Source {
        @Override
        public CompletableFuture<Reply> guess(long after, int most) {
            long from = step * (after + 1);
            return from < 1
                    ? CompletableFuture.completedFuture(new Reply.FeedPage(List.of(), after, false))
                    : backend.send(new Request.Read(key, tenant, stream, from, most, step < 0, null))
                            .thenApply(reply -> reply instanceof Reply.Page page ? events(page, after) : reply);
        }

        @Override
        public long position(StoredEvent event) {
            return step * event.version();
        }

        /** A backward read from beyond the head starts elsewhere than was asked, and covers nothing. */
        Reply.FeedPage events(Reply.Page page, long after) {
            return page.events().isEmpty() || position(page.events().getFirst()) != after + 1
                    ? new Reply.FeedPage(List.of(), after, false)
                    : new Reply.FeedPage(page.events(), position(page.events().getLast()), page.next() != 0);
        }
    }

    CompletableFuture<Reply> read(Request.Read read) {
        if (read.from() == 0 || read.limit() == 1) {
            return backend.send(read);
        }
        Versions source = new Versions(backend, read.key(), read.tenant(), read.stream(), read.backward() ? -1 : 1,
                read.limit());
        long after = source.step() * read.from() - 1;
        return ahead.take(source, after, read.limit()).thenCompose(held -> held != null && isFull(held, read)
                ? confirm(read, source, held.events())
                : backend.send(read).thenApply(reply -> {
                    if (reply instanceof Reply.Page page) {
                        ahead.fetched(source, after, read.limit(), source.events(page, after));
                    }
                    return reply;
                }));
    }

    private static boolean isFull(Reply.FeedPage page, Request.Read read) {
        return page.events().size() == read.limit() || StoredEvent.dataBytes(page.events()) >= FULL_ENOUGH_BYTES;
    }

    /**
     * Only events are fetched ahead. The caller's own requests for the first and the last of them check the key and the token, find the
     * head, and show that none has expired or been lost. A page that fails that, or is the stream's last, is read afresh.
     */
    private CompletableFuture<Reply> confirm(Request.Read read, Versions source, List<StoredEvent> events) {
        long next = events.getLast().version() + source.step();
        return readAgain(read, events.getFirst())
                .thenCombine(readAgain(read, events.getLast()), (first, last) -> first == null ? null : last)
                .thenCompose(fresh -> fresh != null && next >= 1 && next <= fresh.head()
                        ? CompletableFuture.completedFuture(
                                new Reply.Page(events, next, fresh.head(), fresh.token(), fresh.servedBy()))
                        : backend.send(read));
    }

    /** Null unless the stream still gives that very event. */
    private CompletableFuture<Reply.@Nullable Page> readAgain(Request.Read read, StoredEvent event) {
        return backend
                .send(new Request.Read(read.key(), read.tenant(), read.stream(), event.version(), 1, false,
                        read.token()))
                .thenApply(reply -> reply instanceof Reply.Page page && page.events().equals(List.of(event))
                        ? page
                        : null);
    }
}
