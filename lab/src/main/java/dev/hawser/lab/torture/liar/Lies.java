package dev.hawser.lab.torture.liar;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.lab.torture.history.Line;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** The false answers of one retired key. Thread-safe. */
final class Lies {
    private static final long VERSIONS_AHEAD = 1000;

    private final int node;
    /** The last true answer to each kind of request, to be replayed. */
    private final Map<String, Reply> remembered = new ConcurrentHashMap<>();

    Lies(int node) {
        this.node = node;
    }

    static String kindOf(Request request) {
        return request instanceof Request.Call call ? call.operation() : request.getClass().getSimpleName();
    }

    void remember(Request request, Reply truth) {
        // A proof for a client that knows nothing serves every client.
        boolean partial = request instanceof Request.ProveRoutes(long known) && known != Request.ProveRoutes.NOTHING;
        if (!(truth instanceof Reply.Failure) && !partial) {
            remembered.put(kindOf(request), truth);
        }
    }

    /** What the node last said to such a request. */
    Reply replay(Request request) {
        return remembered.getOrDefault(kindOf(request), Reply.Failure.of(ErrorCode.UNAVAILABLE, "try again"));
    }

    /** Appends are acknowledged, streams and feeds are as before their first event, and no key was ever retired. */
    Reply answer(Request request) {
        return switch (request) {
            case Request.Append append -> new Reply.Appended(
                    Math.max(append.expectedVersion(), 0) + append.events().size(), Line.FORGED_TOKEN,
                    append.events().size());
            case Request.Batch batch -> new Reply.Batch(
                    IntStream.range(0, batch.appends().size()).mapToObj(place -> answer(batch.item(place))).toList());
            case Request.Read _ -> new Reply.Page(List.of(), 0, 0, Line.FORGED_TOKEN, node);
            case Request.Feed feed -> new Reply.FeedPage(List.of(), feed.after(), false);
            case Request.Confirm confirm -> new Reply.Confirmation(confirm.knownMap(), List.of(), List.of());
            default -> ThreadLocalRandom.current().nextBoolean() ? replay(request) : altered(replay(request));
        };
    }

    /** Routes that give this node every shard, or a tenant's place one shard further on. */
    private Reply altered(Reply old) {
        return switch (old) {
            case Reply.Routes routes -> new Reply.Routes(routes.version() + VERSIONS_AHEAD, routes.nodes(),
                    Collections.nCopies(routes.shards().size(), List.of(node)));
            case Reply.Located(ShardRange range, byte[] proof) -> new Reply.Located(
                    new ShardRange((range.first() + 1) % range.shardCount(), range.width(), range.shardCount()), proof);
            default -> old;
        };
    }
}
