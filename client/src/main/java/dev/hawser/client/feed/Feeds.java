package dev.hawser.client.feed;

import dev.hawser.api.Anchor;
import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.FeedFilter;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.Scheduler;
import dev.hawser.protocol.log.Token;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stream, a tenant or every tenant from a cursor: committed events only, each shard's in order, with no gap or
 * repeat. A null cursor is the start. Refusals are {@link HawserException}s.
 */
public final class Feeds {
    /** A page stops growing at this much event data. */
    public static final int PAGE_BYTES = 4 * Limits.PAGE_BYTES;
    private static final long AHEAD_BYTES = Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 16);
    private static final Reply NO_TOKEN = Reply.Failure.of(ErrorCode.BAD_TOKEN,
            "this is not a commit token that an append to this feed's tenant returned");

    /** Carries a request to a node that can answer it, as {@link HawserClient#send} does. */
    public interface Sender {
        CompletableFuture<Reply> send(Request request);

        /** Hears of the events that are kept for a reader, as they arrive. A refusal drops them. */
        default Reply.@Nullable Failure hold(List<StoredEvent> events) {
            return null;
        }

        /** Hears of held events that have been dropped unread. */
        default void release(List<StoredEvent> events) {}
    }

    private final Sender sender;
    private final String key;
    private final String cluster;
    private final Scheduler scheduler;
    private final Map<Positions.Name, Positions.Unsettled> unsettledSaves = new ConcurrentHashMap<>();
    /** The shards of the feed last read. They never change, and the routes that name them all are large. */
    private volatile @Nullable FeedShards latest;

    /** For a server with its own way to reach nodes. The executor must not run tasks on the thread that gives them. */
    public Feeds(Sender sender, String key, String cluster, Executor executor) {
        this(sender, key, cluster, Scheduler.over(executor));
    }

    Feeds(Sender sender, String key, String cluster, Scheduler scheduler) {
        this.sender = sender;
        this.key = key;
        this.cluster = cluster;
        this.scheduler = scheduler;
    }

    /** Keep the result: it fetches ahead for a reader that takes one large page after another. */
    public static Feeds of(HawserClient client) {
        return new Feeds(new ReadAhead(AHEAD_BYTES, client.scheduler()).over(client::send), client.key(),
                client.cluster(), client.scheduler());
    }

    /** Up to {@code limit} events after the cursor, shared fairly between the feed's shards. It does not wait for any. */
    public FeedBatch page(FeedScope scope, @Nullable String cursor, int limit) {
        scheduler.requireMayBlock();
        return await(fill(scope, cursor, limit));
    }

    public CompletableFuture<FeedBatch> pageAsync(FeedScope scope, @Nullable String cursor, int limit) {
        return handOver(fill(scope, cursor, limit));
    }

    private CompletableFuture<FeedBatch> fill(FeedScope scope, @Nullable String cursor, int limit) {
        if (limit < 1 || limit > Limits.PAGE_EVENTS) {
            throw new IllegalArgumentException("a page holds 1 to " + Limits.PAGE_EVENTS + " events, not " + limit);
        }
        return shardsOf(scope).thenComposeAsync(
                shards -> new Pager(shards, parse(cursor, scope, shards.width()), limit, scheduler).fill(), scheduler);
    }

    /** Follows the feed from the cursor. Close the result. */
    public Follower follow(FeedScope scope, @Nullable String cursor) {
        scheduler.requireMayBlock();
        CompletableFuture<Follower> opened = followAsync(scope, cursor);
        try {
            return await(opened);
        } catch (HawserException refusedOrInterrupted) {
            closeWhenOpen(opened);
            throw refusedOrInterrupted;
        }
    }

    public CompletableFuture<Follower> followAsync(FeedScope scope, @Nullable String cursor) {
        CompletableFuture<Follower> opened = shardsOf(scope).thenComposeAsync(shards -> {
            Cursor start = parse(cursor, scope, shards.width());
            return Opening.check(shards, start, scheduler)
                    .thenApplyAsync(checked -> new Follower(shards, start, scheduler).start(), scheduler);
        }, scheduler);
        CompletableFuture<Follower> result = handOver(opened);
        CompletableFuture<Follower> unused = result.whenComplete((follower, givenUp) -> {
            if (givenUp != null) {
                closeWhenOpen(opened);
            }
        });
        return result;
    }

    /** A follower that its caller no longer waits for has nobody else to close it. */
    private static void closeWhenOpen(CompletableFuture<Follower> opened) {
        CompletableFuture<Void> unused = opened.thenAccept(Follower::close);
    }

    private <T> CompletableFuture<T> handOver(CompletableFuture<T> future) {
        CompletableFuture<T> result = scheduler.newFuture();
        CompletableFuture<T> unused = future.whenCompleteAsync((value, error) -> {
            if (error == null) {
                result.complete(value);
            } else {
                result.completeExceptionally(error);
            }
        }, scheduler.callbacks());
        return result;
    }

    /** A cursor past every event that was committed before this call, and before every one appended after it. */
    public String end(FeedScope scope) {
        scheduler.requireMayBlock();
        return await(endAsync(scope));
    }

    public CompletableFuture<String> endAsync(FeedScope scope) {
        return handOver(shardsOf(scope).thenComposeAsync(
                shards -> new Survey(shards, parse(null, scope, shards.width()), scheduler).end(), scheduler));
    }

    /** What a null cursor stands for, as one that can be saved. */
    public String beginning(FeedScope scope) {
        scheduler.requireMayBlock();
        return parse(null, scope, await(shardsOf(scope)).width()).text();
    }

    /** How many shards the feed reads. */
    public CompletableFuture<Integer> widthAsync(FeedScope scope) {
        return handOver(shardsOf(scope).thenApply(FeedShards::width));
    }

    /** Whether the cursor is before {@code other}, another of the feed's, in any shard. It asks none. */
    public boolean isBehind(FeedScope scope, String cursor, String other) {
        scheduler.requireMayBlock();
        int width = await(shardsOf(scope)).width();
        return parse(cursor, scope, width).isBehind(parse(other, scope, width));
    }

    /** How far a reader with this cursor is behind. It reads the events to count them. */
    public Lag lag(FeedScope scope, @Nullable String cursor) {
        scheduler.requireMayBlock();
        FeedShards shards = await(shardsOf(scope));
        return await(new Survey(shards, parse(cursor, scope, shards.width()), scheduler).lag(Lag.MOST));
    }

    /** Whether a reader with this cursor has yet to get an event that lies before {@code end}, another of the feed's. */
    public boolean isShortOf(FeedScope scope, @Nullable String cursor, String end) {
        scheduler.requireMayBlock();
        FeedShards shards = await(shardsOf(scope));
        return await(new Survey(shards, parse(cursor, scope, shards.width()), scheduler)
                .findsEventBefore(parse(end, scope, shards.width()), slot -> true));
    }

    /** Becomes a worker of a group that shares a tenant's whole feed. Close the result. */
    public Worker join(String tenant, String group) {
        return join(Group.of(tenant, group));
    }

    public Worker join(Group group) {
        return resume(group, null).start();
    }

    /** Goes on as the worker that gave this {@link Worker#ticket}, or with null as a new one. It writes nothing yet. */
    public Worker resume(Group group, @Nullable String ticket) {
        Worker worker = worker(group, System::currentTimeMillis);
        return ticket == null ? worker : worker.resume(ticket);
    }

    Worker worker(Group group, LongSupplier clock) {
        scheduler.requireMayBlock();
        return new Worker(group, this, await(shardsOf(group.scope())), scheduler, clock);
    }

    /** The feed that a cursor in one of the tenant's positions is for, or null if it is none's. */
    @Nullable
    FeedScope scopeOf(String tenant, String cursor) {
        Cursor read = Cursor.decodePosition(cursor, new Cursor.Feed(cluster, tenant, null));
        return read == null
                ? null
                : new FeedScope(read.feed().tenant(), read.feed().stream()).withFilter(read.feed().filter());
    }

    /**
     * A cursor for the feed of this event's stream, just before the append that wrote it. It asks the shard for that place's
     * hash, which binds the cursor to the log's present history.
     */
    public String cursorAtAppend(StoredEvent event) {
        scheduler.requireMayBlock();
        FeedScope scope = FeedScope.ofStream(event.tenant(), event.stream());
        long before = event.index() - 1;
        Reply reply = await(await(shardsOf(scope)).askAnchor(0, before));
        Cursor cursor = parse(null, scope, 1);
        cursor.moveTo(Cursor.Place.after(0, expect(Reply.FeedPage.class, reply).anchorAt(before)));
        return cursor.text();
    }

    /**
     * For a cursor that gets {@code LOST_IN_RESTORE}: one that goes on from where a restore or a recovery cut each shard, or from a
     * shard's start if the reader may have parted from it earlier. It skips no event. Its reader
     * may have seen events that are gone. Any other cursor comes back as it is.
     */
    public String acceptLoss(FeedScope scope, String cursor) {
        scheduler.requireMayBlock();
        return await(rewind(scope, cursor));
    }

    public CompletableFuture<String> acceptLossAsync(FeedScope scope, String cursor) {
        return handOver(rewind(scope, cursor));
    }

    private CompletableFuture<String> rewind(FeedScope scope, String cursor) {
        return shardsOf(scope).thenComposeAsync(
                shards -> new Rewind(shards, parse(cursor, scope, shards.width()), scheduler).run(), scheduler);
    }

    /** Null if the shard of a tenant's stream has lost nothing. Otherwise a cursor of the feed from before whatever it lost. */
    @Nullable
    String beforeLoss(String tenant, String stream, FeedScope scope) {
        FeedShards keeper = await(locate(FeedScope.ofStream(tenant, stream)));
        // A node of an earlier release knows no history's name.
        Reply.Failure verdict = await(keeper.askLoss(0, Anchor.UNKNOWN));
        if (verdict.code() == ErrorCode.BAD_TOKEN) {
            return null;
        } else if (verdict.code() != ErrorCode.LOST_IN_RESTORE) {
            throw HawserException.of(verdict);
        }
        FeedShards shards = await(shardsOf(scope));
        Cursor cursor = parse(null, scope, shards.width());
        int slot = shards.ids().indexOf(keeper.ids().get(0));
        if (slot >= 0) {
            cursor.moveTo(Cursor.Place.after(slot, FeedShards.NEVER_WRITTEN.in(Anchor.ORIGINAL)));
        }
        return await(new Rewind(shards, cursor, scheduler).run());
    }

    /** The named positions kept in this tenant's part of the log. */
    public Positions positions(String tenant) {
        return new Positions(this, sender, key, cluster, tenant, scheduler, unsettledSaves);
    }

    Cursor parse(@Nullable String text, FeedScope scope, int width) {
        Cursor start = Cursor.start(new Cursor.Feed(cluster, scope.tenant(), scope.stream(), scope.filter()), width);
        Cursor cursor = text == null ? start : Cursor.decode(text, start.feed());
        if (cursor != null && !cursor.feed().filter().equals(scope.filter())) {
            throw HawserException.of(Reply.Failure.of(ErrorCode.BAD_TOKEN, "the cursor was read with "
                    + cursor.feed().filter() + ", and works only with the same; this read has " + scope.filter()));
        }
        if (cursor == null || !cursor.isOfSameFeed(start)) {
            throw HawserException.of(Reply.Failure.of(ErrorCode.BAD_TOKEN, "the cursor is damaged, or comes from"
                    + " another feed or cluster; pass one that this feed returned, or none to start at the beginning"));
        }
        return cursor;
    }

    private CompletableFuture<FeedShards> shardsOf(FeedScope scope) {
        String token = scope.token();
        return token == null
                ? locate(scope)
                : locate(scope).thenCompose(shards -> confirm(scope, token).thenApply(held -> shards));
    }

    /** Only a fresh answer says that there is no more, so a reader reaches the token's entry if that is committed at all. */
    private CompletableFuture<Reply.FeedPage> confirm(FeedScope scope, String text) {
        Token token = Token.decodeUnchecked(text);
        CompletableFuture<Reply> verdict = token == null
                ? CompletableFuture.completedFuture(NO_TOKEN)
                : sender.send(new Request.Feed(key, scope.tenant(), null, token.shard(), Cursor.END, 0, 0, Anchor.START,
                        FeedFilter.NONE, text));
        // Only its shard can make that request a bad one.
        return verdict.thenApply(reply -> expect(Reply.FeedPage.class,
                reply instanceof Reply.Failure failure && failure.code() == ErrorCode.BAD_REQUEST ? NO_TOKEN : reply));
    }

    private CompletableFuture<FeedShards> locate(FeedScope scope) {
        FeedShards known = latest;
        if (known != null && known.scope().equals(scope)) {
            return CompletableFuture.completedFuture(known);
        }
        String tenant = scope.tenant();
        String stream = scope.stream();
        CompletableFuture<List<Integer>> ids;
        if (tenant == null) {
            ids = sender.send(new Request.Routes(key)).thenApply(
                    reply -> IntStream.range(0, expect(Reply.Routes.class, reply).shards().size()).boxed().toList());
        } else {
            ids = sender.send(new Request.Locate(key, tenant)).thenApply(reply -> {
                ShardRange range = expect(Reply.Located.class, reply).shards();
                return stream == null ? range.shards() : List.of(range.shardOf(stream));
            });
        }
        return ids.thenApply(list -> {
            FeedShards found = new FeedShards(sender, key, scope, list);
            latest = found;
            return found;
        });
    }

    static <T extends Reply> T expect(Class<T> type, Reply reply) {
        if (reply instanceof Reply.Failure failure) {
            throw HawserException.of(failure);
        }
        return type.cast(reply);
    }

    /** Waits at most so long, and says whether the future has completed, in whichever way. */
    static boolean endsWithin(CompletableFuture<?> future, long millis) {
        try {
            future.get(millis, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException | TimeoutException forTheCallerToSee) {
            // The future itself tells.
        }
        return future.isDone();
    }

    static <T> T await(CompletableFuture<T> future) {
        try {
            return future.get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw HawserException.of(Reply.Failure.of(ErrorCode.UNAVAILABLE, "interrupted while reading a feed"));
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new CompletionException(e.getCause());
        }
    }
}
