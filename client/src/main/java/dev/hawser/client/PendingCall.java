package dev.hawser.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.protocol.trust.DirectoryHead;
import dev.hawser.transport.Identity;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One request on its way to an answer, over however many attempts. Once submitted, only its I/O thread touches it. */
final class PendingCall {
    static final int NO_SHARD = Integer.MIN_VALUE;

    final Request request;
    /** The only node that may answer, or 0. */
    final int pinned;
    /** What this call takes from the client's memory budget. */
    final int bytes;
    /** False for the client's own questions about trust, and for the calls by which an operator mends a cluster. */
    final boolean needsLease;
    final long startedAt;
    final long deadline;
    final Consumer<Reply> onReply;
    /** For a batch, the results of its attempts so far. */
    final @Nullable BatchTally tally;

    /** The same on every channel, since a call is never unanswered twice on one. */
    long id;
    int shard = NO_SHARD;
    /** The node to try next, or 0. */
    int hint;
    int lastNode;
    int attempts;
    /** Hints followed since the last pause. */
    int hops;
    /** How often it has waited in vain for a lease. */
    int leaseTries;
    /** Whether the seeds have had their chance to prove routes, which an operator's call can do without. */
    boolean heardSeeds;
    /** For a lookup, the nodes that have refused it. */
    List<Integer> refusedBy = List.of();
    /** The nodes that are too old to know the request. */
    List<Integer> unknownTo = List.of();
    /** For a lookup, the head under which it asks for a proof. */
    @Nullable
    DirectoryHead head;
    /** Whether it is for one channel only, and ends with that channel's first setback. */
    boolean probe;
    /** Whether its caller must not be told "duplicate" of events that an earlier attempt may have written. */
    boolean strict;
    /** The reply that ends it, while it waits for its other attempts. It is then sent nowhere else. */
    @Nullable
    Reply lastWord;
    long lastWordAt;
    /** The last node that answered. */
    @Nullable
    Identity answeredBy;
    /** What goes on the wire. */
    Request outgoing;
    long sentAt;
    long wakeAt;
    boolean done;
    /** Whether it is a batch that waits for its parts, which keep its deadline. */
    boolean split;
    /** Whether it is overdue, and would have gone to another node but for a full link. */
    boolean heldForLink;
    /** How long a lasting refusal took that came after the call had moved on. The next node may need as long. */
    long refusalNanos;
    /** The channel whose answer the call is waiting for. */
    @Nullable
    NodeChannel active;
    /** The lookup that the call is waiting for. */
    @Nullable
    PendingCall lookup;
    /** Why the last attempt came to nothing. */
    Reply.@Nullable Failure setback;
    @Nullable
    PendingCall older;
    @Nullable
    PendingCall newer;

    /** Channels that were too slow to wait for, but may still answer. */
    private List<NodeChannel> abandoned = List.of();
    private boolean mayHaveRun;
    /** For an append, that of the node which it last went to, also while it waits to be sent again. */
    private @Nullable AppendBacklog backlog;
    private long firstOfferedAt;

    PendingCall(Request request, int pinned, int bytes, boolean needsLease, long now, long timeoutNanos,
            Consumer<Reply> onReply) {
        this.request = request;
        this.needsLease = needsLease;
        outgoing = request;
        startedAt = now;
        this.pinned = pinned;
        this.bytes = bytes;
        this.deadline = startedAt + timeoutNanos + holdNanos();
        this.onReply = onReply;
        tally = request instanceof Request.Batch batch ? new BatchTally(batch) : null;
    }

    boolean isAppend() {
        return request instanceof Request.Write;
    }

    /** Whether it is safe to send again when an attempt may have run. Event ids make an append so. */
    boolean repeatable() {
        return !(request instanceof Request.Call call) || call.isQuery();
    }

    /** How long a healthy node may keep the request on purpose. */
    long holdNanos() {
        return request instanceof Request.Feed feed ? TimeUnit.MILLISECONDS.toNanos(feed.waitMillis()) : 0;
    }

    /** Whether a reply that is not a refusal is of the kind that the request asks for. */
    boolean fits(Reply reply) {
        return (request instanceof Request.Append && reply instanceof Reply.Appended)
                || (request instanceof Request.Batch batch && reply instanceof Reply.Batch results
                        && results.results().size() == batch.appends().size())
                || (request instanceof Request.Atomic atomic && reply instanceof Reply.Atomic done
                        && done.versions().size() == atomic.appends().size())
                || (request instanceof Request.Erase && reply instanceof Reply.Erased)
                || (request instanceof Request.Read && reply instanceof Reply.Page)
                || (request instanceof Request.Feed && reply instanceof Reply.FeedPage)
                || (request instanceof Request.Streams && reply instanceof Reply.Streams)
                || (request instanceof Request.Usage && reply instanceof Reply.Usage)
                || (request instanceof Request.History && reply instanceof Reply.History)
                || (request instanceof Request.Locate && reply instanceof Reply.Located)
                || (outgoing instanceof Request.Routes && reply instanceof Reply.Routes)
                || (outgoing instanceof Request.ProveRoutes && reply instanceof Reply.RoutesProof)
                || (request instanceof Request.Confirm && reply instanceof Reply.Confirmation)
                || (request instanceof Request.AskTunnel && reply instanceof Reply.Result)
                || (request instanceof Request.Call && reply instanceof Reply.Result);
    }

    /** Moves an append to a node's backlog. Other calls are in none. */
    void waitIn(AppendBacklog next, long now) {
        if (request instanceof Request.Write append) {
            firstOfferedAt = backlog == null ? now : firstOfferedAt;
            leaveBacklog();
            next.add(append.tenant());
            backlog = next;
        }
    }

    private void leaveBacklog() {
        if (backlog != null && request instanceof Request.Write append) {
            backlog.remove(append.tenant());
            backlog = null;
        }
    }

    /** Whether it is an append that first went to a node this long ago. */
    boolean hasWaited(long nanos, long now) {
        return backlog != null && now - firstOfferedAt > nanos;
    }

    void abandonActive() {
        if (active != null) {
            if (abandoned.isEmpty()) {
                abandoned = new ArrayList<>(2);
            }
            abandoned.add(active);
            active = null;
        }
    }

    /**
     * Ends the attempt on a channel, and returns whether it was the one being waited for.
     *
     * @param ranOrMayHave false only for a refusal, or for the answer that ends the call; after anything else, no mere failure of the call is definite
     */
    boolean attemptEnded(NodeChannel channel, boolean ranOrMayHave) {
        mayHaveRun |= ranOrMayHave;
        if (channel.equals(active)) {
            active = null;
            return true;
        }
        abandoned.remove(channel);
        return false;
    }

    /** Goes back to waiting for an abandoned attempt on this channel, if there is one. */
    boolean resume(NodeChannel channel) {
        return !abandoned.isEmpty() && abandoned.remove(channel);
    }

    /** Whether an append would end as unknown only for want of answers that nodes may be about to give. */
    boolean gainsByWaiting(Reply reply) {
        if (!isAppend() || probe || mayHaveRun || (active == null && abandoned.isEmpty())) {
            return false;
        }
        return Stream.concat(Stream.ofNullable(active), abandoned.stream()).noneMatch(NodeChannel::isLongSilent)
                && !forCaller(reply, true).equals(forCaller(reply, false));
    }

    private boolean isInDoubtOf(Reply reply) {
        return strict && reply.duplicate();
    }

    /** Stops listening for answers, and returns the reply that the caller may be given for this last one. */
    Reply conclude(Reply reply) {
        done = true;
        leaveBacklog();
        abandonActive();
        for (int i = 0; i < abandoned.size(); i++) {
            abandoned.get(i).forget(this);
            mayHaveRun = true;
        }
        return forCaller(reply, mayHaveRun);
    }

    private Reply forCaller(Reply reply, boolean anotherMayHaveRun) {
        if (tally != null && !tally.isEmpty()) {
            return tally.conclude(anotherMayHaveRun, strict);
        }
        if (anotherMayHaveRun && isInDoubtOf(reply)) {
            return reply instanceof Reply.Erased ? Outcomes.ERASED_BY_EITHER : Outcomes.SAVED_BY_EITHER;
        }
        if (!(reply instanceof Reply.Failure failure)) {
            return reply;
        }
        boolean writes = isAppend() || !repeatable();
        if (failure.code() == ErrorCode.OUTCOME_UNKNOWN) {
            return writes ? failure : Reply.Failure.of(ErrorCode.UNAVAILABLE, failure.message());
        }
        if (writes && anotherMayHaveRun && !provesNeverWritten(failure)) {
            return isAppend()
                    ? Outcomes.unknown(failure)
                    : Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN,
                            "the operation may or may not have run. Cause: " + failure.message());
        }
        return Outcomes.forCaller(failure);
    }

    private boolean provesNeverWritten(Reply.Failure failure) {
        if (request instanceof Request.Atomic atomic) {
            return Outcomes.provesNeverWritten(failure, atomic);
        }
        return request instanceof Request.Append append
                && Outcomes.provesNeverWritten(failure, append.expectedVersion());
    }

    /** What to report when the deadline has passed: the last refusal, unless a node has the request. */
    Reply.Failure timedOut() {
        PendingCall waiting = lookup == null ? this : lookup;
        String after = "gave up after " + TimeUnit.NANOSECONDS.toMillis(deadline - startedAt) + " ms: ";
        Reply.Failure last = waiting.setback;
        if (last == null) {
            return Reply.Failure.of(ErrorCode.UNAVAILABLE,
                    after + (waiting.active == null
                            ? "no node could take the request"
                            : waiting.active + " did not answer"));
        }
        return Reply.Failure.of(last.code() == ErrorCode.OUTCOME_UNKNOWN ? ErrorCode.UNAVAILABLE : last.code(),
                after + last.message());
    }
}
