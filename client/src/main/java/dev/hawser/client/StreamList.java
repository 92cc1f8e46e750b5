package dev.hawser.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StreamHead;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A page of a tenant's streams, in the order of their names' bytes. It has every stream in its range that was
 * acknowledged before it was asked for, at that version or a later one.
 *
 * @param next what to pass as {@code after} for the next page, or null if this is the last
 */
public record StreamList(List<StreamHead> streams, @Nullable String next) {
    /** A shard is asked for this many beyond twice its share, so that a page is hardly ever short. */
    private static final int SPARE = 16;

    /** Asks all the tenant's shards, and merges their pages. For a server, which has its own way to send a request. */
    public static CompletableFuture<StreamList> fetch(Function<Request, CompletableFuture<Reply>> send, String key,
            String tenant, String prefix, @Nullable String after, int limit) {
        String start = after == null ? "" : after;
        String problem = Limits.listingProblem(prefix, start, limit);
        if (problem != null) {
            return CompletableFuture.failedFuture(HawserException.of(Reply.Failure.of(ErrorCode.BAD_REQUEST, problem)));
        }
        return send.apply(new Request.Locate(key, tenant)).thenCompose(located -> {
            List<Integer> shards = expect(Reply.Located.class, located).shards().shards();
            int each = Math.min(limit, 2 * limit / shards.size() + SPARE);
            List<CompletableFuture<Reply>> asked = shards.stream()
                    .map(shard -> send.apply(new Request.Streams(key, tenant, shard, prefix, start, each))).toList();
            return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new)).thenApply(done -> merge(
                    asked.stream().map(reply -> expect(Reply.Streams.class, reply.join())).toList(), limit));
        });
    }

    /** The page ends at the first shard's end that has more, since what that shard has next is not known. */
    static StreamList merge(List<Reply.Streams> pages, int limit) {
        List<StreamHead> all = pages.stream().flatMap(page -> page.streams().stream()).sorted(StreamHead.BY_NAME)
                .toList();
        Optional<StreamHead> knownThrough = pages.stream().filter(Reply.Streams::more)
                .map(page -> page.streams().get(page.streams().size() - 1)).min(StreamHead.BY_NAME);
        int size = Math.min(limit, knownThrough.map(last -> all.indexOf(last) + 1).orElse(all.size()));
        return new StreamList(List.copyOf(all.subList(0, size)),
                knownThrough.isPresent() || size < all.size() ? all.get(size - 1).name() : null);
    }

    static <R extends Reply> R expect(Class<R> type, Reply reply) {
        if (reply instanceof Reply.Failure failure) {
            throw HawserException.of(failure);
        }
        return type.cast(reply);
    }
}
