package dev.hawser.client.feed;

import dev.hawser.api.Cursor;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.client.HawserException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A search of another worker's shards for an event or a gap that waits. Only shards that have just answered are read, one page at a
 * time, so one that is down holds up no other.
 */
final class Look {
    private final FeedShards shards;
    private final Executor executor;
    /** No event or gap lies between where the search began and this. */
    private final Cursor clear;
    private final Set<Integer> searching = new HashSet<>();
    private final ArrayDeque<Integer> due = new ArrayDeque<>();
    private CompletableFuture<Void> ended = CompletableFuture.completedFuture(null);
    private boolean fetching;
    private boolean eventWaits;
    private boolean stopped;
    private Reply.@Nullable Failure refusal;

    Look(FeedShards shards, Cursor from, Executor executor) {
        this.shards = shards;
        this.executor = executor;
        clear = from.copy();
    }

    /** Searches a slot on from the cursor, unless that is under way. */
    synchronized void search(int slot, Cursor from) {
        if (!stopped && searching.add(slot)) {
            if (clear.place(slot).isBefore(from.place(slot))) {
                clear.moveTo(from.place(slot));
            }
            ended = ended.isDone() ? new CompletableFuture<>() : ended;
            ask(clear.place(slot), 0);
        }
    }

    /** Completes when there is nothing more to learn for now. */
    synchronized CompletableFuture<Void> ended() {
        return ended;
    }

    /**
     * Moves the cursor over what has been searched so far, and says whether an event waits.
     *
     * @throws HawserException if a shard has refused the credential or the cursor for good
     */
    synchronized boolean report(Cursor cursor) {
        if (refusal != null) {
            throw HawserException.of(refusal);
        }
        cursor.catchUp(clear, slot -> true);
        return eventWaits;
    }

    synchronized void stop() {
        stopped = true;
        ended.complete(null);
    }

    private void ask(Cursor.Place from, int limit) {
        CompletableFuture<Void> unused = shards.count(from, limit)
                .thenAcceptAsync(reply -> receive(from.slot(), limit > 0, reply), executor);
    }

    private synchronized void receive(int slot, boolean wasFetch, Fetched reply) {
        fetching &= !wasFetch;
        if (reply instanceof Tally tally && tally.events() + tally.gaps() > 0) {
            eventWaits = true;
            stop();
        } else if (reply instanceof Tally tally) {
            clear.moveTo(tally.end());
        } else if (reply instanceof Fetched.Refused refused && !refused.failure().code().isPassing()) {
            refusal = refused.failure();
            stop();
        }
        // A shard that cannot be read is not its worker's fault.
        if (reply instanceof Tally tally && tally.more()) {
            due.add(slot);
        } else if (searching.remove(slot) && searching.isEmpty()) {
            ended.complete(null);
        }
        if (!stopped && !fetching && !due.isEmpty()) {
            fetching = true;
            ask(clear.place(due.remove()), Limits.PAGE_EVENTS);
        }
    }
}
