package dev.hawser.node.http;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Gap;
import dev.hawser.api.Reply;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.feed.FeedBatch;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Follower;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A feed as server-sent events. Each message's id is the cursor after it. */
final class EventStream implements Response.Chunks {
    static final String TYPE = "text/event-stream";
    static final String LAST_ID = "last-event-id";

    /** So much is sent on the strength of one check of the key, unless one message is larger. */
    private static final int PIECE_BYTES = 48 << 10;

    /** The most that a shard adds to a cursor, short of a billion entries. */
    private static final int ID_BYTES_A_SHARD = 14;
    /** A page has room for so many of its cursors' worth of events, since it carries that twice. */
    private static final int CURSORS_A_PAGE = 8;
    private static final Duration PROOF_WAIT = Duration.ofSeconds(1);
    /** A reader leaves a node that is cut off only once it is told, so a long wait looks for trouble this often. */
    private static final Duration TROUBLE_LOOK = Duration.ofSeconds(1);

    /** What was fetched before a purge is sent only for so long after its fetch. A reader that keeps up needs less. */
    static final Duration FRESH = TROUBLE_LOOK.multipliedBy(2);

    /** When the follower was emptied, and how many purges there had been. */
    private record Taken(long nanos, long purges) {}

    private final Follower follower;
    private final FeedLease lease;
    /** A cursor over every shard is larger than most events, so that feed sends one message for a whole page. */
    private final boolean inPages;
    private final boolean wholeAppends;
    private final int pageEvents;
    private final int pageBytes;
    private final ToIntFunction<StoredEvent> framing;
    private final Function<String, CompletableFuture<Reply>> keyCheck;
    private final LongSupplier purges;
    private final Duration heartbeat;
    private final Executor encoder;
    /** What is left of the last batch, in pieces that each end with a message. */
    private final ArrayDeque<Supplier<CompletableFuture<List<ByteBuffer>>>> unsent = new ArrayDeque<>();
    /** One of the tenants that the last batch tells of. A key that reads several here reads all. */
    private Optional<String> tenant = Optional.empty();
    private Taken lastTaken;
    /** What is unsent was fetched after this. */
    private Taken takenBefore;
    private boolean ended;
    /** No page since the last event, or since the start, has said that there is no more. The proof that there is none may come with no event. */
    private boolean saidMore;
    private boolean saidTrouble;

    /**
     * @param keyCheck is refused once the reader's key can no longer be honoured for a tenant
     * @param purges rises whenever a purge has this node drop the events that it holds
     */
    EventStream(Follower follower, FeedLease lease, FeedScope scope, int width, int pageEvents,
            Function<String, CompletableFuture<Reply>> keyCheck, LongSupplier purges,
            Duration heartbeat, Executor encoder) {
        this.follower = follower;
        this.lease = lease;
        this.inPages = scope.tenant() == null;
        this.wholeAppends = scope.wholeAppends();
        this.pageEvents = pageEvents;
        this.pageBytes = Math.max(PIECE_BYTES, CURSORS_A_PAGE * ID_BYTES_A_SHARD * width);
        this.framing = framing(scope, width);
        this.keyCheck = keyCheck;
        this.purges = purges;
        lastTaken = new Taken(System.nanoTime(), purges.getAsLong());
        takenBefore = lastTaken;
        this.heartbeat = heartbeat;
        this.encoder = encoder;
        saidMore = inPages;
    }

    /** What a message adds to an event of a feed of so many shards. Its id, or its data lines, can be most of it. */
    static ToIntFunction<StoredEvent> framing(FeedScope scope, int width) {
        int id = scope.tenant() == null ? 0 : ID_BYTES_A_SHARD * width;
        return stored -> id + EventJson.Breaks.dataLineBytes(stored.event().metadata())
                + (stored.event().json() ? EventJson.Breaks.dataLineBytes(stored.event().data()) : 0);
    }

    static boolean isAskedFor(HttpHeaders request) {
        return Accept.of(request).prefers(TYPE, "application/json");
    }

    /**
     * The answer to a request for a stream that cannot begin. A standard EventSource gives up for ever on any status but
     * 200, and reconnects when a stream ends, so a passing fault is a stream that ends at once. Other clients are told of
     * overload as usual, since they can slow down.
     */
    static Response refuse(HttpHeaders request, Problem problem) {
        Response refusal = problem.response();
        // The standard has every EventSource send no-cache.
        boolean reconnectsItself = request.contains(LAST_ID)
                || request.containsValue(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_CACHE, true);
        return isPassing(refusal) && (reconnectsItself || refusal.status() != ErrorCode.OVERLOADED.httpStatus())
                ? new Response(200, TYPE, comment(refusal), refusal.headers(), null)
                : refusal;
    }

    private static boolean isPassing(Response refusal) {
        return refusal.status() >= 500 || refusal.status() == ErrorCode.OVERLOADED.httpStatus();
    }

    /** Not an event, because {@code problem} tells a reader to stop. The JSON has no line break. */
    private static List<ByteBuffer> comment(Response refusal) {
        return Stream.of(text(": reconnect: "), refusal.body(), text("\n\n")).flatMap(List::stream).toList();
    }

    /** @param end where a feed that began at its end began, so that a reader who reconnects at once misses nothing */
    Response response(HttpHeaders request, @Nullable String end) {
        // npm's EventSource drops the id of a message with no data, while other readers take any data for an event. It is
        // known by the header that fetch adds for it, and the message's name keeps that from its listeners.
        boolean needsData = request.containsValue(HttpHeaderNames.PRAGMA, HttpHeaderValues.NO_CACHE, true);
        String first = end == null ? "" : "id: " + end + "\n" + (needsData ? "event: start\ndata:\n" : "");
        return new Response(200, TYPE, text(": following\n" + first + "\n"), Map.of("x-accel-buffering", "no"), this);
    }

    @Override
    public CompletableFuture<List<ByteBuffer>> next() {
        if (ended) {
            return CompletableFuture.completedFuture(List.of());
        }
        return (unsent.isEmpty() ? nextBatch() : nextPiece()).exceptionally(error -> {
            ended = true;
            Response refusal = Problem.from(error, false).response();
            return isPassing(refusal) ? comment(refusal) : message("event: problem", refusal.body());
        });
    }

    @Override
    public void close() {
        follower.close();
    }

    private CompletableFuture<List<ByteBuffer>> nextBatch() {
        lease.sent();
        return nextBatch(saidMore ? PROOF_WAIT : heartbeat);
    }

    private CompletableFuture<List<ByteBuffer>> nextBatch(Duration left) {
        Duration wait = saidTrouble || left.compareTo(TROUBLE_LOOK) < 0 ? left : TROUBLE_LOOK;
        return follower.nextAsync(wait).thenComposeAsync(batch -> {
            takenBefore = lastTaken;
            lastTaken = new Taken(System.nanoTime(), purges.getAsLong());
            saidTrouble = follower.trouble() != null;
            if (batch.isEmpty() && !saidTrouble && !wait.equals(left)) {
                return nextBatch(left.minus(wait));
            }
            lease.handedOver(batch.events());
            List<ByteBuffer> remark = saidTrouble ? text(": retrying a shard\n\n") : List.of();
            if (batch.isEmpty() && (!saidMore || batch.more())) {
                return CompletableFuture.completedFuture(remark.isEmpty() ? text(": idle\n\n") : remark);
            }
            queue(batch);
            // The other shards' events must not hide one that has stopped.
            return remark.isEmpty() ? nextPiece() : CompletableFuture.completedFuture(remark);
        }, encoder);
    }

    /** Events are fetched ahead of a slow reader, so they may have been purged since, or the key that they were fetched with revoked. */
    private CompletableFuture<List<ByteBuffer>> nextPiece() {
        if (takenBefore.purges != purges.getAsLong() && System.nanoTime() - takenBefore.nanos > FRESH.toNanos()) {
            return CompletableFuture.failedFuture(
                    Problem.of(ErrorCode.UNAVAILABLE, "a purge may have removed events that were fetched ahead"));
        }
        return unsent.remove().get().thenCompose(piece -> tenant.map(keyCheck).map(check -> check.thenApply(reply -> {
            Problem.expect(Reply.class, reply);
            return piece;
        })).orElseGet(() -> CompletableFuture.completedFuture(piece)));
    }

    private void queue(FeedBatch batch) {
        List<StoredEvent> events = batch.events();
        tenant = Stream.concat(events.stream().map(StoredEvent::tenant), batch.gaps().stream().map(Gap::tenant))
                .findFirst();
        saidMore = inPages && batch.more();
        if (!inPages) {
            queueGaps(batch);
        }
        if (inPages && events.isEmpty()) {
            unsent.add(() -> CompletableFuture.completedFuture(page(batch, new EventJson.Piece(0, 0, 0))));
        } else if (inPages) {
            // Each in its turn: the cursors of many short pages would outgrow the reader's reservation.
            EventJson.cut(events, pageEvents, pageBytes, framing, i -> !wholeAppends || batch.endsAppend(i)).forEach(
                    piece -> unsent.add(() -> CompletableFuture.supplyAsync(() -> page(batch, piece), encoder)));
        } else {
            EventJson
                    .pieces(events, PIECE_BYTES, framing,
                            (json, i) -> json.text("id: ").text(batch.cursorAfter(i)).text("\ndata: ")
                                    .event(batch, i, EventJson.Breaks.DATA_LINES, null).text("\n\n"))
                    .forEach(piece -> unsent.add(() -> CompletableFuture.completedFuture(List.of(piece))));
        }
    }

    /** They come before the batch's events, so that no id passes one that is unsent. A reader of only events ignores them. */
    private void queueGaps(FeedBatch batch) {
        List<Gap> gaps = batch.gaps();
        List<ByteBuffer> messages = new ArrayList<>();
        for (int i = 0; i < gaps.size(); i++) {
            String id = i == gaps.size() - 1 && batch.events().isEmpty() ? "id: " + batch.cursor() + "\n" : "";
            messages.addAll(message(id + "event: gap",
                    List.of(ByteBuffer.wrap(EventJson.gap(gaps.get(i)).getBytes(StandardCharsets.UTF_8)))));
        }
        if (!messages.isEmpty()) {
            unsent.add(() -> CompletableFuture.completedFuture(messages));
        }
    }

    private static List<ByteBuffer> page(FeedBatch batch, EventJson.Piece piece) {
        boolean last = piece.to() == batch.events().size();
        String cursor = last ? batch.cursor() : batch.cursorAfter(piece.to() - 1);
        return message("id: " + cursor, EventJson.page(batch, piece.from(), piece.to(), EventJson.Breaks.DATA_LINES,
                FeedEndpoints.pageEnd(cursor, !last || batch.more())));
    }

    private static List<ByteBuffer> message(String firstLine, List<ByteBuffer> data) {
        return Stream.of(text(firstLine + "\ndata: "), data, text("\n\n")).flatMap(List::stream).toList();
    }

    private static List<ByteBuffer> text(String text) {
        return List.of(ByteBuffer.wrap(text.getBytes(StandardCharsets.US_ASCII)));
    }
}
