package dev.hawser.client;

import dev.hawser.api.Reply;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds calls between attempts. While a shard has no leader, one of its appends goes looking and the rest wait behind
 * it, so the retries that an outage causes are bounded by the number of shards, not by the load.
 */
final class Retries {
    private static final long SHORTEST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    /** Members hold appends for longer than this before they replace a silent leader, so asking sooner gains nothing. */
    private static final long SILENT_LEADER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long LONGEST_SEARCH_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long LONGEST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final class Search {
        final long startedAt;
        final ArrayDeque<PendingCall> waiting = new ArrayDeque<>();
        PendingCall scout;

        Search(PendingCall scout, long now) {
            startedAt = now;
            this.scout = scout;
        }
    }

    private final PriorityQueue<PendingCall> paused = new PriorityQueue<>((a, b) -> Long.signum(a.wakeAt - b.wakeAt));
    private final Map<Integer, Search> searches = new HashMap<>();
    private final Io io;
    private final Consumer<PendingCall> dispatch;
    private final Runnable needsTimer;

    Retries(Io io, Consumer<PendingCall> dispatch, Runnable needsTimer) {
        this.io = io;
        this.dispatch = dispatch;
        this.needsTimer = needsTimer;
    }

    /** Pauses a call for longer the older it is. */
    void pause(PendingCall call) {
        pause(call, Math.min((io.nanos() - call.startedAt) / 4, LONGEST_NANOS));
    }

    /**
     * Pauses an append whose shard's leader is not to be found.
     *
     * @param leaderSilent whether a member has just named one that does not answer here
     */
    void search(PendingCall call, boolean leaderSilent) {
        if (call.done) {
            return; // Nothing would end its search.
        }
        Search search = searches.computeIfAbsent(call.shard, shard -> new Search(call, io.nanos()));
        if (!holdBack(call)) {
            pause(call, Math.max(leaderSilent ? SILENT_LEADER_NANOS : 0,
                    Math.min((io.nanos() - search.startedAt) / 8, LONGEST_SEARCH_NANOS)));
        }
    }

    /** Takes an append, and returns true, if another is looking for its shard's leader. */
    boolean holdBack(PendingCall call) {
        Search search = searchFor(call);
        return search != null && !search.scout.equals(call) && search.waiting.add(call);
    }

    /** A node has dealt with this call, so the appends behind it can follow. */
    void found(PendingCall call) {
        Search search = searchFor(call);
        if (search != null) {
            searches.remove(call.shard);
            // The call is itself waiting if this answer is to an attempt that it had given up on.
            search.waiting.remove(call);
            search.waiting.forEach(dispatch);
        }
    }

    /** The call has ended without finding anything, so another takes over its search. */
    void ended(PendingCall call) {
        Search search = searchFor(call);
        if (search == null || !search.scout.equals(call)) {
            return;
        }
        for (PendingCall next; (next = search.waiting.poll()) != null;) {
            if (!next.done) {
                search.scout = next;
                next.setback = call.setback;
                pause(next, 0);
                return;
            }
        }
        searches.remove(call.shard);
    }

    /** What the search that this call waits behind has met, if anything. */
    Reply.@Nullable Failure setbackAhead(PendingCall call) {
        Search search = searchFor(call);
        return search == null ? null : search.scout.setback;
    }

    /** Dispatches the calls that are due, and returns whether any are still paused. */
    boolean wake(long now) {
        while (!paused.isEmpty() && now - paused.element().wakeAt >= 0) {
            PendingCall call = paused.remove();
            call.hops = 0;
            dispatch.accept(call);
        }
        return !paused.isEmpty();
    }

    private @Nullable Search searchFor(PendingCall call) {
        return searches.isEmpty() || !call.isAppend() ? null : searches.get(call.shard);
    }

    private void pause(PendingCall call, long nanos) {
        call.wakeAt = io.nanos() + Math.max(nanos, SHORTEST_NANOS);
        paused.add(call);
        needsTimer.run();
    }
}
