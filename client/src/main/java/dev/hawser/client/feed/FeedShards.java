package dev.hawser.client.feed;

import dev.hawser.api.Anchor;
import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The shards that one feed reads, by slot. */
record FeedShards(Feeds.Sender sender, String key, FeedScope scope, List<Integer> ids) {
    /** How many pages a reader fetches or holds at once. This bounds its memory, whatever the feed's width. */
    static final int WINDOW = 8;
    /** A wait of 1 ms rather than 0 spares the round trip to a majority, where any committed prefix will do. */
    static final int ANY_PREFIX = 1;

    /** Every shard refuses it, and says as it does what it has lost. */
    static final Anchor NEVER_WRITTEN = new Anchor(1L << 56, 1);
    private static final Reply.Failure UNRANKED = Reply.Failure.of(ErrorCode.BEHIND,
            "the cursor needs level 5, and the node that answered has yet to hear of it");

    int width() {
        return ids.size();
    }

    /** A page whose anchors have the hash of this entry, if it is committed. It claims to have seen nothing. */
    CompletableFuture<Reply> askAnchor(int slot, long index) {
        return send(slot, index, 0, 0, Anchor.START, 0);
    }

    /** {@code BAD_TOKEN} if the shard has lost nothing since that history, or else {@code LOST_IN_RESTORE}. It needs no archive. */
    CompletableFuture<Reply.Failure> askLoss(int slot, int history) {
        return ask(Cursor.Place.after(slot, NEVER_WRITTEN.in(history)), 0, 0).thenApply(Reply.Failure.class::cast);
    }

    /** With a limit of 0, only asks whether there is something to fetch. The future never fails. */
    CompletableFuture<Reply> ask(Cursor.Place from, int limit, int waitMillis) {
        return send(from.slot(), from.after(), limit, waitMillis, from.seen(), 0);
    }

    /** As {@link #ask}, for a reader: a {@link Slice} whose events have room, or a refusal. */
    CompletableFuture<Fetched> fetch(Cursor.Place from, int limit, int waitMillis, int mostBytes) {
        return digest(from, send(from.slot(), from.after(), limit, waitMillis, from.seen(), mostBytes), slice -> {
            Reply.Failure noRoom = sender.hold(slice.events());
            return noRoom == null ? slice : new Fetched.Refused(noRoom);
        });
    }

    /** As {@link #ask}, for one who only counts: a {@link Tally} that misses nothing committed, or a refusal. */
    CompletableFuture<Fetched> count(Cursor.Place from, int limit) {
        return digest(from, ask(from, limit, 0), Tally::of);
    }

    private CompletableFuture<Fetched> digest(Cursor.Place from, CompletableFuture<Reply> asked,
            Function<Slice, Fetched> keep) {
        return asked.thenApply(reply -> {
            if (reply instanceof Reply.Failure failure) {
                return new Fetched.Refused(failure);
            }
            Reply.FeedPage page = (Reply.FeedPage) reply;
            return from.isRanked() && page.ranks().size() < page.events().size()
                    ? new Fetched.Refused(UNRANKED)
                    : keep.apply(Slice.of(from, page, scope));
        });
    }

    private CompletableFuture<Reply> send(int slot, long after, int limit, int waitMillis, Anchor seen, int mostBytes) {
        return sender.send(new Request.Feed(key, scope.tenant(), scope.stream(), ids.get(slot), after,
                limit, waitMillis, seen, scope.filter(), null, mostBytes))
                .exceptionally(error -> Reply.Failure.of(ErrorCode.UNAVAILABLE, error.toString()));
    }
}
