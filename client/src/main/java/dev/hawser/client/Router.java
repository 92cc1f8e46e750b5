package dev.hawser.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.protocol.Shards;
import dev.hawser.transport.Identity;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Decides, after each thing that happens to a call, whether it ends, moves on at once or waits. */
final class Router implements NodeChannel.Observer {
    private static final int HOPS = 3;
    private static final int QUICK_ATTEMPTS = 3;
    /** After this long without an answer from a node that still answers pings, another is asked as well. */
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(700);
    /** Long enough to have fetched routes that name a node which has just been added. */
    private static final long UNKNOWN_NODE_NANOS = TimeUnit.SECONDS.toNanos(1);

    final Retries retries;
    final Hedges hedges;
    private final IoThread ioThread;
    private final RoutingTable routingTable;
    private final RoutesFetcher fetcher;
    private final MetadataFetcher metadataFetcher;
    private final LeaseQueue leaseQueue;
    private final Leases leases;

    Router(IoThread ioThread, Shared shared) {
        this.ioThread = ioThread;
        routingTable = new RoutingTable(shared, ioThread.io, this);
        retries = new Retries(ioThread.io, this::dispatch, ioThread::wakeSoon);
        hedges = new Hedges(this::overdue, ioThread::wakeSoon);
        fetcher = new RoutesFetcher(ioThread, shared, routingTable, this::dispatch, this::isInTouch,
                this::unheardSinceIdle);
        metadataFetcher = new MetadataFetcher(ioThread, shared.locations(), routingTable, this::dispatch);
        leaseQueue = new LeaseQueue(ioThread, routingTable, fetcher);
        leases = leaseQueue.leases();
    }

    private boolean isInTouch() {
        return leases.isInTouch();
    }

    private List<NodeChannel> unheardSinceIdle() {
        return leases.unheardSinceIdle();
    }

    void tick(int millis) {
        routingTable.tick(millis);
        fetcher.tick();
        leaseQueue.tick();
    }

    void dispatch(PendingCall call) {
        // A call that is out of time stays unsent, so that it fails for certain instead of as unknown.
        if (call.done || expire(call, ioThread.now()) || !fetcher.ready(call) || !metadataFetcher.prepare(call)
                || retries.holdBack(call)) {
            return;
        }
        if (call.shard != PendingCall.NO_SHARD) {
            leases.renew(call.shard);
        }
        NodeChannel channel = call.pinned != 0 ? routingTable.link(call.pinned) : routingTable.choose(call);
        if (channel == null) {
            nowhereToGo(call);
        } else if (channel.congested()) {
            call.setback = channel.setback();
            retries.pause(call);
        } else {
            channel.send(call);
            hedges.sent(call);
        }
    }

    @Override
    public boolean maySend(NodeChannel channel, Identity node, PendingCall call) {
        if (!call.needsLease) {
            return true;
        }
        int witnesses = witnessesFor(call, node);
        Leases.Verdict verdict = leases.judge(witnesses, node, true);
        Reply.Failure refusal = call.pinned == 0 ? null : leases.refusalSince(call.pinned, call.startedAt);
        if (verdict == Leases.Verdict.HELD) {
            return true;
        } else if (verdict != Leases.Verdict.PENDING) {
            distrust(channel, call, verdict);
        } else if (refusal != null && call.leaseTries > 0) {
            ioThread.finish(call, refusal);
        } else {
            call.lastNode = call.shard == PendingCall.NO_SHARD && call.leaseTries > 0 ? node.node() : call.lastNode;
            leaseQueue.hold(witnesses, node, call, () -> dispatch(call));
        }
        return false;
    }

    /** The shard whose members must confirm a node. If the call concerns none, any of several will do. */
    private int witnessesFor(PendingCall call, Identity node) {
        if (call.shard != PendingCall.NO_SHARD) {
            return call.shard;
        }
        List<Integer> shards = routingTable.witnessShards(node.node());
        int shard = shards.stream().filter(each -> leases.judge(each, node, false) == Leases.Verdict.HELD).findFirst()
                .orElse(shards.get(call.leaseTries % shards.size()));
        leases.renew(shard);
        return shard;
    }

    private void distrust(NodeChannel channel, PendingCall call, Leases.Verdict verdict) {
        if (verdict == Leases.Verdict.RETIRED_KEY) {
            // After a rotation the node shows its new key on the next connection.
            channel.close("shows a retired key");
            call.setback = channel.setback();
        } else {
            call.setback = Reply.Failure.of(ErrorCode.UNAVAILABLE,
                    channel + " is not a member of "
                            + (call.shard == PendingCall.NO_SHARD ? "the cluster" : "shard " + call.shard));
        }
        call.leaseTries++;
        if (call.pinned == 0) {
            tryNext(call,
                    call.shard == PendingCall.NO_SHARD ? routingTable.any(call) : routingTable.anySuccessor(call));
            holdOff(call);
        } else {
            failOnceRoutesAreFresh(call);
        }
    }

    /** Ends the call if it is out of time, and otherwise looks elsewhere if its node is taking too long. */
    void review(PendingCall call, long now) {
        NodeChannel channel = call.active;
        if (call.done || expire(call, now) || channel == null || call.probe) {
            return;
        }
        if (call.shard != PendingCall.NO_SHARD) {
            // The answer to a long poll needs a lease as well.
            leases.renew(call.shard);
        }
        if (now - call.sentAt > PATIENCE_NANOS + call.holdNanos()) {
            overdue(channel, call);
        }
    }

    private boolean expire(PendingCall call, long now) {
        if (now - call.deadline < 0) {
            return false;
        }
        Reply.Failure ahead = retries.setbackAhead(call);
        if (ahead != null) {
            call.setback = ahead;
        }
        ioThread.finish(call, call.timedOut());
        return true;
    }

    private void nowhereToGo(PendingCall call) {
        if (call.pinned == 0) {
            holdOff(call);
            return;
        }
        call.setback = Reply.Failure.of(ErrorCode.BAD_REQUEST, "the cluster has no node " + call.pinned);
        if (!call.needsLease) {
            fetcher.askForAddresses();
        }
        failOnceRoutesAreFresh(call);
    }

    private void failOnceRoutesAreFresh(PendingCall call) {
        if (ioThread.now() - call.startedAt > UNKNOWN_NODE_NANOS) {
            ioThread.finish(call, Objects.requireNonNull(call.setback));
        } else {
            holdOff(call);
        }
    }

    private void holdOff(PendingCall call) {
        if (call.isAppend() && call.pinned == 0) {
            retries.search(call);
        } else {
            retries.pause(call);
        }
        fetcher.stuck();
    }

    @Override
    public void replied(NodeChannel channel, Identity node, PendingCall call, Reply reply) {
        if (call.needsLease) {
            int witnesses = witnessesFor(call, node);
            Leases.Verdict verdict = leases.judge(witnesses, node, true);
            if (verdict == Leases.Verdict.PENDING) {
                // Retirement is for good, so a node that is confirmed later was also a member when it answered.
                leaseQueue.hold(witnesses, node, call, () -> replied(channel, node, call, reply));
                return;
            } else if (verdict != Leases.Verdict.HELD) {
                lost(channel, call);
                return;
            }
        }
        if (reply instanceof Reply.Failure failure) {
            refused(channel, call, failure);
        } else if (!call.fits(reply)) {
            refused(channel, call,
                    Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, channel + " sent the wrong kind of reply"));
        } else if (reply instanceof Reply.Located located && !metadataFetcher.accept(call, located)) {
            unproven(channel, call);
        } else {
            served(channel, call, reply);
        }
    }

    private void served(NodeChannel channel, PendingCall call, Reply reply) {
        call.attemptEnded(channel, true);
        hedges.answered(call, ioThread.now());
        if (call.isAppend() && call.pinned == 0) {
            routingTable.leads(call.shard, channel.node());
        }
        if (call.request instanceof Request.Routes && !call.probe) {
            fetcher.take(channel, reply);
            if (fetcher.isInDoubt()) {
                retries.pause(call);
            } else {
                answer(call, routingTable.proven().routes);
            }
        } else {
            answer(call, reply);
        }
    }

    /** The tenant is newer than this client's head, the node is behind, or it lies. */
    private void unproven(NodeChannel channel, PendingCall call) {
        if (call.attemptEnded(channel, false)) {
            call.setback = Reply.Failure.of(ErrorCode.BEHIND, channel + " does not prove where the tenant lives");
            // The call does not wait for this proof, which a liar would withhold.
            fetcher.fetch(channel, () -> {});
            retries.pause(call);
        }
    }

    private void refused(NodeChannel channel, PendingCall call, Reply.Failure failure) {
        boolean unknown = failure.code() == ErrorCode.OUTCOME_UNKNOWN;
        if (!call.attemptEnded(channel, unknown)) {
            return;
        }
        boolean worthRetrying = switch (failure.code()) {
            case MISROUTED, UNAVAILABLE, BEHIND -> true;
            case OUTCOME_UNKNOWN -> call.repeatable();
            default -> needsAnotherOpinion(channel, call);
        };
        if (!worthRetrying || call.pinned != 0 || call.probe) {
            answer(call, failure);
            return;
        }
        // "Ask elsewhere" explains less than whatever was said there.
        if (failure.code() != ErrorCode.MISROUTED || call.setback == null) {
            call.setback = failure;
        }
        int hint = routingTable.isProven() && routingTable.seats(call, failure.tryNode()) ? failure.tryNode() : 0;
        if (failure.code() == ErrorCode.MISROUTED && routingTable.isProven() && (hint == 0 || call.hops > 0)) {
            fetcher.mayBeStale(channel);
        }
        if (call.isAppend() && failure.code() == ErrorCode.BEHIND && failure.tryNode() == 0) {
            // The leader has yet to hear of this tenant or key, which must not hold up the shard's other tenants.
            retries.found(call);
            call.hint = routingTable.after(call, channel.node());
            retries.pause(call);
            return;
        }
        moveOn(call, channel.node(), hint);
    }

    /** A lookup goes to any node, so its refusal stands only if more nodes give one than the directory can bear to lie. */
    private boolean needsAnotherOpinion(NodeChannel channel, PendingCall call) {
        if (!(call.request instanceof Request.Locate)) {
            return false;
        }
        call.refusedBy = Stream.concat(call.refusedBy.stream(), Stream.of(channel.node())).distinct().toList();
        int enough = Math.max(2, Shards.majority(routingTable.directoryMembers().size()));
        return call.refusedBy.size() < Math.min(enough, routingTable.candidates(call).size());
    }

    private void moveOn(PendingCall call, int from, int hint) {
        int next;
        boolean atOnce;
        if (hint != from && routingTable.usable(hint)) {
            atOnce = call.hops++ < HOPS;
            // Nodes with different views can point at each other for ever.
            next = atOnce ? hint : routingTable.any(call);
        } else {
            // A hint that names a failed leader means that an election is due, and no other member knows better yet.
            atOnce = call.attempts < QUICK_ATTEMPTS && (hint == 0 || !call.isAppend());
            // With no hint, a call that any node can serve goes to one that is connected.
            next = call.shard == PendingCall.NO_SHARD ? 0 : routingTable.after(call, from);
        }
        tryNext(call, next);
        if (atOnce) {
            dispatch(call);
        } else {
            holdOff(call);
        }
    }

    private void tryNext(PendingCall call, int node) {
        if (call.isAppend()) {
            routingTable.leads(call.shard, node);
        } else {
            call.hint = node;
        }
    }

    private void answer(PendingCall call, Reply reply) {
        retries.found(call);
        ioThread.finish(call, reply);
    }

    @Override
    public void lost(NodeChannel channel, PendingCall call) {
        if (call.done || !call.attemptEnded(channel, true)) {
            return;
        }
        call.setback = channel.setback();
        if (!call.repeatable() || call.probe) {
            ioThread.finish(call, call.setback);
        } else if (call.pinned != 0) {
            retries.pause(call);
        } else {
            dispatch(call);
        }
    }

    @Override
    public void overdue(NodeChannel channel, PendingCall call) {
        if (channel.equals(call.active) && call.pinned == 0 && !call.probe && call.repeatable()) {
            call.abandonActive();
            if (call.request instanceof Request.Read) {
                channel.readWasOverdue(call);
            }
            if (call.setback == null) {
                call.setback = channel.setback();
            }
            call.hint = routingTable.after(call, channel.node());
            call.hops = 0;
            dispatch(call);
        }
    }

    @Override
    public void unsent(NodeChannel channel, PendingCall call) {
        call.setback = channel.setback();
        if (call.probe || (call.pinned != 0 && channel.failedSince(call.startedAt))) {
            ioThread.finish(call, call.setback);
        } else {
            dispatch(call);
        }
    }
}
