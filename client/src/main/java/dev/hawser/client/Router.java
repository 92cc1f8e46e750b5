package dev.hawser.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.trust.DirectoryHead;
import dev.hawser.transport.Identity;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Decides, after each thing that happens to a call, whether it ends, moves on at once or waits. */
final class Router implements Link.Observer {
    private static final int HOPS = 3;
    private static final int QUICK_ATTEMPTS = 3;
    /** After this long without an answer from a node that still answers pings, another is asked as well. */
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(700);
    /** Long enough to have fetched routes that name a node which has just been added. */
    private static final long UNKNOWN_NODE_NANOS = TimeUnit.SECONDS.toNanos(1);

    final Retries retries;
    final Hedges hedges;
    private final Lane lane;
    private final Topology topology;
    private final RoutesFetcher fetcher;
    private final Lookups lookups;
    private final LeaseQueue leaseQueue;
    private final Leases leases;

    Router(Lane lane, Shared shared) {
        this.lane = lane;
        topology = new Topology(shared, lane.io, this);
        retries = new Retries(lane.io, this::dispatch, lane::wakeSoon);
        hedges = new Hedges(this::overdue, lane::wakeSoon);
        fetcher = new RoutesFetcher(lane, shared, topology, this::dispatch, this::isInTouch);
        lookups = new Lookups(lane, shared.locations(), topology, this::dispatch);
        leaseQueue = new LeaseQueue(lane, topology, fetcher);
        leases = leaseQueue.leases();
    }

    private boolean isInTouch() {
        return leases.isInTouch();
    }

    void tick(int millis) {
        topology.tick(millis);
        fetcher.tick();
        leaseQueue.tick();
    }

    void dispatch(Call call) {
        // A call that is out of time stays unsent, so that it fails for certain instead of as unknown.
        if (call.done || expire(call, lane.now()) || !fetcher.ready(call) || !lookups.prepare(call)
                || retries.holdBack(call)) {
            return;
        }
        if (call.shard != Call.NO_SHARD) {
            leases.renew(call.shard);
        }
        Link link = call.pinned != 0 ? topology.link(call.pinned) : topology.choose(call);
        if (link == null) {
            nowhereToGo(call);
        } else if (link.congested()) {
            call.setback = link.setback();
            retries.pause(call);
        } else {
            link.send(call);
            hedges.sent(call);
        }
    }

    @Override
    public boolean maySend(Link link, Identity node, Call call) {
        if (!call.needsLease) {
            return true;
        }
        int witnesses = witnessesFor(call, node);
        Leases.Verdict verdict = leases.judge(witnesses, node, true);
        Reply.Failure refusal = call.pinned == 0 ? null : leases.refusalSince(call.pinned, call.startedAt);
        if (verdict == Leases.Verdict.HELD) {
            return true;
        } else if (verdict != Leases.Verdict.PENDING) {
            distrust(link, call, verdict);
        } else if (refusal != null && call.leaseTries > 0) {
            lane.finish(call, refusal);
        } else {
            call.lastNode = call.shard == Call.NO_SHARD && call.leaseTries > 0 ? node.node() : call.lastNode;
            leaseQueue.hold(witnesses, node, call, () -> dispatch(call));
        }
        return false;
    }

    /** The shard whose members must confirm a node. If the call concerns none, any of several will do. */
    private int witnessesFor(Call call, Identity node) {
        if (call.shard != Call.NO_SHARD) {
            return call.shard;
        }
        List<Integer> shards = topology.witnessShards(node.node());
        int shard = shards.stream().filter(each -> leases.judge(each, node, false) == Leases.Verdict.HELD).findFirst()
                .orElse(shards.get(call.leaseTries % shards.size()));
        leases.renew(shard);
        return shard;
    }

    private void distrust(Link link, Call call, Leases.Verdict verdict) {
        if (verdict == Leases.Verdict.RETIRED_KEY) {
            // After a rotation the node shows its new key on the next connection.
            link.close("shows a retired key");
            call.setback = link.setback();
        } else {
            call.setback = Reply.Failure.of(ErrorCode.UNAVAILABLE,
                    link + " is not a member of "
                            + (call.shard == Call.NO_SHARD ? "the cluster" : "shard " + call.shard));
        }
        call.leaseTries++;
        if (call.pinned == 0) {
            tryNext(call, call.shard == Call.NO_SHARD ? topology.any(call) : topology.anySuccessor(call));
            holdOff(call);
        } else {
            failOnceRoutesAreFresh(call);
        }
    }

    /** Ends the call if it is out of time, and otherwise looks elsewhere if its node is taking too long. */
    void review(Call call, long now) {
        Link link = call.active;
        if (call.done || expire(call, now) || link == null || call.probe) {
            return;
        }
        if (call.shard != Call.NO_SHARD) {
            // The answer to a long poll needs a lease as well.
            leases.renew(call.shard);
        }
        if (now - call.sentAt > PATIENCE_NANOS + call.holdNanos()) {
            overdue(link, call);
        }
    }

    private boolean expire(Call call, long now) {
        if (now - call.deadline < 0) {
            return false;
        }
        Reply.Failure ahead = retries.setbackAhead(call);
        if (ahead != null) {
            call.setback = ahead;
        }
        lane.finish(call, call.timedOut());
        return true;
    }

    private void nowhereToGo(Call call) {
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

    private void failOnceRoutesAreFresh(Call call) {
        if (lane.now() - call.startedAt > UNKNOWN_NODE_NANOS) {
            lane.finish(call, Objects.requireNonNull(call.setback));
        } else {
            holdOff(call);
        }
    }

    private void holdOff(Call call) {
        if (call.isAppend() && call.pinned == 0) {
            retries.search(call);
        } else {
            retries.pause(call);
        }
        fetcher.stuck();
    }

    @Override
    public void replied(Link link, Identity node, Call call, Reply reply) {
        if (call.needsLease) {
            int witnesses = witnessesFor(call, node);
            Leases.Verdict verdict = leases.judge(witnesses, node, true);
            if (verdict == Leases.Verdict.PENDING) {
                // Retirement is for good, so a node that is confirmed later was also a member when it answered.
                leaseQueue.hold(witnesses, node, call, () -> replied(link, node, call, reply));
                return;
            } else if (verdict != Leases.Verdict.HELD) {
                lost(link, call);
                return;
            }
        }
        if (reply instanceof Reply.Failure failure) {
            refused(link, call, failure);
        } else if (!call.fits(reply)) {
            refused(link, call, Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, link + " sent the wrong kind of reply"));
        } else if (reply instanceof Reply.Located located && !lookups.accept(call, located)) {
            unproven(link, call);
        } else {
            served(link, call, reply);
        }
    }

    private void served(Link link, Call call, Reply reply) {
        call.attemptEnded(link, true);
        hedges.answered(call, lane.now());
        if (call.isAppend() && call.pinned == 0) {
            topology.leads(call.shard, link.node());
        }
        if (call.request instanceof Request.Routes && !call.probe) {
            fetcher.take(link, reply);
            if (fetcher.isInDoubt()) {
                retries.pause(call);
            } else {
                answer(call, topology.proven().routes);
            }
        } else {
            answer(call, reply);
        }
    }

    /** The tenant is newer than this client's head, the node is behind, or it lies. */
    private void unproven(Link link, Call call) {
        if (call.attemptEnded(link, false)) {
            call.setback = Reply.Failure.of(ErrorCode.BEHIND, link + " does not prove where the tenant lives");
            DirectoryHead asked = call.head;
            fetcher.fetch(link, () -> {
                if (topology.proven().head.equals(asked)) {
                    retries.pause(call);
                } else {
                    dispatch(call);
                }
            });
        }
    }

    private void refused(Link link, Call call, Reply.Failure failure) {
        boolean unknown = failure.code() == ErrorCode.OUTCOME_UNKNOWN;
        if (!call.attemptEnded(link, unknown)) {
            return;
        }
        boolean worthRetrying = switch (failure.code()) {
            case MISROUTED, UNAVAILABLE, BEHIND -> true;
            case OUTCOME_UNKNOWN -> call.repeatable();
            default -> needsAnotherOpinion(link, call);
        };
        if (!worthRetrying || call.pinned != 0 || call.probe) {
            answer(call, failure);
            return;
        }
        // "Ask elsewhere" explains less than whatever was said there.
        if (failure.code() != ErrorCode.MISROUTED || call.setback == null) {
            call.setback = failure;
        }
        int hint = topology.isProven() && topology.seats(call, failure.tryNode()) ? failure.tryNode() : 0;
        if (failure.code() == ErrorCode.MISROUTED && topology.isProven() && (hint == 0 || call.hops > 0)) {
            fetcher.mayBeStale(link);
        }
        if (call.isAppend() && failure.code() == ErrorCode.BEHIND && failure.tryNode() == 0) {
            // The leader has yet to hear of this tenant or key, which must not hold up the shard's other tenants.
            retries.found(call);
            call.hint = topology.after(call, link.node());
            retries.pause(call);
            return;
        }
        moveOn(call, link.node(), hint);
    }

    /** A lookup goes to any node, so its refusal stands only if more nodes give one than the directory can bear to lie. */
    private boolean needsAnotherOpinion(Link link, Call call) {
        if (!(call.request instanceof Request.Locate)) {
            return false;
        }
        call.refusedBy = Stream.concat(call.refusedBy.stream(), Stream.of(link.node())).distinct().toList();
        int enough = Math.max(2, Shards.majority(topology.directoryMembers().size()));
        return call.refusedBy.size() < Math.min(enough, topology.candidates(call).size());
    }

    private void moveOn(Call call, int from, int hint) {
        int next;
        boolean atOnce;
        if (hint != from && topology.usable(hint)) {
            atOnce = call.hops++ < HOPS;
            // Nodes with different views can point at each other for ever.
            next = atOnce ? hint : topology.any(call);
        } else {
            // A hint that names a failed leader means that an election is due, and no other member knows better yet.
            atOnce = call.attempts < QUICK_ATTEMPTS && (hint == 0 || !call.isAppend());
            // With no hint, a call that any node can serve goes to one that is connected.
            next = call.shard == Call.NO_SHARD ? 0 : topology.after(call, from);
        }
        tryNext(call, next);
        if (atOnce) {
            dispatch(call);
        } else {
            holdOff(call);
        }
    }

    private void tryNext(Call call, int node) {
        if (call.isAppend()) {
            topology.leads(call.shard, node);
        } else {
            call.hint = node;
        }
    }

    private void answer(Call call, Reply reply) {
        retries.found(call);
        lane.finish(call, reply);
    }

    @Override
    public void lost(Link link, Call call) {
        if (call.done || !call.attemptEnded(link, true)) {
            return;
        }
        call.setback = link.setback();
        if (!call.repeatable() || call.probe) {
            lane.finish(call, call.setback);
        } else if (call.pinned != 0) {
            retries.pause(call);
        } else {
            dispatch(call);
        }
    }

    @Override
    public void overdue(Link link, Call call) {
        if (link.equals(call.active) && call.pinned == 0 && !call.probe && call.repeatable()) {
            call.abandonActive();
            if (call.request instanceof Request.Read) {
                link.readWasOverdue(call);
            }
            if (call.setback == null) {
                call.setback = link.setback();
            }
            call.hint = topology.after(call, link.node());
            call.hops = 0;
            dispatch(call);
        }
    }

    @Override
    public void unsent(Link link, Call call) {
        call.setback = link.setback();
        if (call.probe || (call.pinned != 0 && link.failedSince(call.startedAt))) {
            lane.finish(call, call.setback);
        } else {
            dispatch(call);
        }
    }
}
