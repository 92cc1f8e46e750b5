package dev.hawser.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.trust.Rounds;
import dev.hawser.client.trust.Rounds.Verdict;
import dev.hawser.protocol.Shards;
import dev.hawser.transport.Identity;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides, after each thing that happens to a call, whether it ends, moves on at once or waits. */
final class Router implements NodeChannel.Observer {
    private static final int HOPS = 3;
    private static final int QUICK_ATTEMPTS = 3;
    /** After this long without an answer from a node that still answers pings, another is asked as well. */
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(700);
    private static final long QUEUED_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long SEEN_THROUGH_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Long enough to have fetched routes that name a node which has just been added. */
    private static final long UNKNOWN_NODE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long HINTS_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    final Retries retries;
    final Hedges hedges;
    private final IoThread ioThread;
    private final RoutingTable routingTable;
    private final SharedRounds rounds;
    private final Witnesses witnesses;
    private final MetadataFetcher metadataFetcher;
    private final LeaseQueue leaseQueue;
    private final AtomicLong linkBusyAt;
    private final AtomicLong uplinkBusyAt;
    private long hintsAskedAt;

    Router(IoThread ioThread, Shared shared, SharedRounds rounds) {
        this.ioThread = ioThread;
        this.rounds = rounds;
        linkBusyAt = shared.linkBusyAt();
        uplinkBusyAt = shared.uplinkBusyAt();
        routingTable = new RoutingTable(shared, ioThread.io, this);
        retries = new Retries(ioThread.io, this::dispatch, ioThread::wakeSoon);
        hedges = new Hedges(this::overdue, ioThread::wakeSoon);
        witnesses = new Witnesses(ioThread, shared, rounds, routingTable);
        metadataFetcher = new MetadataFetcher(ioThread, shared.locations(), routingTable, this::dispatch);
        leaseQueue = new LeaseQueue(ioThread, rounds, witnesses);
        hintsAskedAt = ioThread.now() - HINTS_NANOS;
    }

    void tick(int millis) {
        routingTable.tick(millis);
        if (routingTable.isAny(NodeChannel::isDelivering)) {
            linkBusyAt.set(ioThread.now());
        }
        if (routingTable.isAny(NodeChannel::isUploading)) {
            uplinkBusyAt.set(ioThread.now());
        }
        witnesses.tick();
        leaseQueue.tick();
    }

    void dispatch(PendingCall call) {
        // A call that is out of time stays unsent, so that it fails for certain instead of as unknown.
        if (call.done || settles(call) || expire(call, ioThread.now()) || !hasRoutes(call)
                || !metadataFetcher.prepare(call)
                || retries.holdBack(call)) {
            return;
        }
        NodeChannel channel = call.pinned != 0 ? routingTable.link(call.pinned) : routingTable.choose(call);
        if (call.shard != PendingCall.NO_SHARD && (channel == null || !channel.isOpen())) {
            // The members are dialled together, and may know of others.
            witnesses.renew(call.shard);
        }
        if (channel == null) {
            nowhereToGo(call);
        } else if (call.request instanceof Request.Write append && call.attempts == 0 && call.setback == null
                && !channel.appends.admits(append.tenant(), ioThread.now())) {
            // Only on arrival: one that has already been kept waiting is seen through.
            ioThread.finish(call, Reply.Failure.of(ErrorCode.OVERLOADED,
                    channel + " is offered more appends than it can serve; slow down and retry"));
        } else if (channel.congested()) {
            call.waitIn(channel.appends, ioThread.now());
            channel.appends.overflowed();
            call.setback = channel.setback();
            retries.pause(call);
        } else {
            channel.send(call);
            hedges.sent(call);
        }
    }

    /** Returns true if the call can be routed. Otherwise it is dispatched again, or failed, when that changes. */
    private boolean hasRoutes(PendingCall call) {
        routingTable.follow(rounds.view().routes());
        if (routingTable.isProven()) {
            leaseQueue.releaseIfDecided(PendingCall.NO_SHARD);
            return true;
        }
        if (routingTable.isHopeless(call)) {
            ioThread.finish(call, Reply.Failure.of(ErrorCode.UNAVAILABLE,
                    rounds.read(machine -> machine.obstacle(Shards.DIRECTORY))
                            + ". Check that the cluster is running and that the profile is its own"));
            return false;
        }
        if (!call.needsLease && call.heardSeeds) {
            return true;
        }
        witnesses.renew(Shards.DIRECTORY);
        leaseQueue.hold(PendingCall.NO_SHARD, null, call, () -> {
            call.heardSeeds |= rounds.read(Rounds::hasHeardSeeds);
            dispatch(call);
        });
        return false;
    }

    @Override
    public boolean maySend(NodeChannel channel, Identity node, PendingCall call) {
        if (!call.needsLease) {
            return true;
        }
        int shard = shardFor(call, node);
        Verdict verdict = witnesses.judge(shard, node);
        if (verdict == Verdict.HELD) {
            leaseQueue.releaseIfDecided(shard);
            return true;
        }
        Reply.Failure refusal = call.pinned == 0
                ? null
                : rounds.<Reply.@Nullable Failure>read(machine -> machine.failure(call.pinned));
        if (verdict != Verdict.PENDING) {
            distrust(channel, call, verdict);
        } else if (refusal != null && call.leaseTries > 0) {
            ioThread.finish(call, refusal);
        } else {
            call.lastNode = call.shard == PendingCall.NO_SHARD && call.leaseTries > 0 ? node.node() : call.lastNode;
            int tries = call.leaseTries;
            leaseQueue.hold(shard, node, call, () -> {
                // Each generation of a moving shard confirms only its own members.
                if (call.leaseTries > tries && call.pinned == 0 && routingTable.isMoving(call)) {
                    tryNext(call, routingTable.any(call));
                }
                dispatch(call);
            });
        }
        return false;
    }

    /** The shard whose members must confirm a node. If the call concerns none, any of several will do. */
    private int shardFor(PendingCall call, Identity node) {
        if (call.shard != PendingCall.NO_SHARD) {
            return call.shard;
        }
        List<Integer> shards = routingTable.witnessShards(node.node());
        return shards.stream().filter(each -> witnesses.holds(each, node)).findFirst()
                .orElse(shards.get(call.leaseTries % shards.size()));
    }

    private void distrust(NodeChannel channel, PendingCall call, Verdict verdict) {
        if (verdict == Verdict.RETIRED_KEY) {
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
        if (call.done || call.split || settles(call) || expire(call, now) || channel == null || call.probe) {
            return;
        }
        if (call.shard != PendingCall.NO_SHARD) {
            // The answer to a long poll needs a lease as well.
            witnesses.renew(call.shard);
        }
        // A node that acknowledges appends has only queued this one, and copies sent elsewhere would add to the load.
        boolean queued = call.isAppend() && channel.appends.hasAcknowledgedSince(now - PATIENCE_NANOS);
        if (queued && channel.appends.isShedding()) {
            return;
        }
        if (now - call.sentAt > (queued
                ? QUEUED_PATIENCE_NANOS
                : PATIENCE_NANOS + call.holdNanos() + call.refusalNanos
                        + TimeUnit.MILLISECONDS.toNanos(channel.slackMillis()))
                || (channel.isLongSilent() && Hedges.isPage(call)) || (channel.isSilent() && call.heldForLink)
                || (call.isAppend() && hedges.takesCopyOfAppend(channel, call, otherLeader(channel, call) != 0, now))) {
            overdue(channel, call);
        }
    }

    /** The node that has taken an append's shard over since it began, unless that is the channel's. Otherwise 0. */
    private int otherLeader(NodeChannel channel, PendingCall call) {
        int leader = call.isAppend() ? routingTable.leaders.newSince(call.shard, call.startedAt) : 0;
        return leader == channel.node() ? 0 : leader;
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
            askForAddresses();
        }
        failOnceRoutesAreFresh(call);
    }

    /** An operator's call wants a node that no certificate names yet, as when the directory has no quorum. */
    private void askForAddresses() {
        if (ioThread.now() - hintsAskedAt >= HINTS_NANOS) {
            hintsAskedAt = ioThread.now();
            for (NodeChannel seed : routingTable.seeds()) {
                ioThread.probe(seed, Request.Routes.KEYLESS, (by, reply) -> {
                    if (reply instanceof Reply.Routes hints) {
                        routingTable.addUnproven(hints.nodes());
                    }
                });
            }
        }
    }

    private void failOnceRoutesAreFresh(PendingCall call) {
        if (ioThread.now() - call.startedAt > UNKNOWN_NODE_NANOS) {
            ioThread.finish(call, Objects.requireNonNull(call.setback));
        } else {
            holdOff(call);
        }
    }

    private void holdOff(PendingCall call) {
        holdOff(call, false);
    }

    private void holdOff(PendingCall call, boolean leaderSilent) {
        if (call.isAppend() && call.pinned == 0) {
            retries.search(call, leaderSilent);
        } else {
            retries.pause(call);
        }
        witnesses.stuck();
    }

    @Override
    public void replied(NodeChannel channel, Identity node, PendingCall call, Reply reply) {
        call.answeredBy = node;
        if (call.needsLease) {
            int shard = shardFor(call, node);
            Verdict verdict = witnesses.judge(shard, node);
            if (verdict == Verdict.PENDING) {
                // Retirement is for good, so a node that is confirmed later was also a member when it answered.
                leaseQueue.hold(shard, node, call, () -> replied(channel, node, call, reply));
                return;
            } else if (verdict != Verdict.HELD) {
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
        } else if (call.tally != null && reply instanceof Reply.Batch) {
            tallied(channel, call, call.tally, reply);
        } else {
            served(channel, call, reply);
        }
    }

    /** A batch is sent again whole while a single append would be, for any of its results. */
    private void tallied(NodeChannel channel, PendingCall call, BatchTally tally, Reply reply) {
        Reply.Failure setback = tally.add(reply);
        if (setback == null) {
            served(channel, call, reply);
        } else {
            refused(channel, call, setback);
        }
    }

    private void served(NodeChannel channel, PendingCall call, Reply reply) {
        call.attemptEnded(channel, false);
        hedges.answered(call, ioThread.now());
        if (call.request instanceof Request.Write append) {
            channel.appends.acknowledged(append.tenant(), call.startedAt, ioThread.now());
        }
        if (call.isAppend() && call.pinned == 0) {
            routingTable.leaders.acknowledged(call.shard, channel.node(), call.sentAt, ioThread.now());
        }
        if (call.request instanceof Request.Routes && !call.probe) {
            witnesses.offered(channel, Objects.requireNonNull(call.answeredBy), reply);
            if (rounds.view().disputed()) {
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
            witnesses.inquire(channel);
            retries.pause(call);
        }
    }

    private void refused(NodeChannel channel, PendingCall call, Reply.Failure failure) {
        boolean unknown = failure.code() == ErrorCode.OUTCOME_UNKNOWN;
        if (!call.attemptEnded(channel, unknown)) {
            if (!failure.code().isPassing()) {
                call.refusalNanos = Math.min(ioThread.now() - call.startedAt, QUEUED_PATIENCE_NANOS);
            }
            settles(call);
            return;
        }
        // A refusal is for new arrivals. An append that has already been kept waiting is seen through.
        boolean late = failure.code() == ErrorCode.OVERLOADED && call.hasWaited(SEEN_THROUGH_NANOS, ioThread.now());
        if ((late || failure.isBurst()
                || (call.isAppend() && failure.isOfTheArchive())) && call.pinned == 0 && !call.probe) {
            // No other node would do better, and the shard's other appends must not wait behind this one.
            call.setback = failure;
            call.hint = channel.node();
            retries.found(call);
            retries.pause(call);
            return;
        }
        boolean worthRetrying = switch (failure.code()) {
            case MISROUTED, BEHIND -> true;
            case UNAVAILABLE -> !failure.equals(Reply.Failure.UNKNOWN_REQUEST)
                    || unknowing(channel, call) < tooManyUnknowing(call);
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
        NodeChannel hinted = routingTable.link(hint);
        if (failure.code() == ErrorCode.MISROUTED && hinted != null && hinted.inTrouble()) {
            call.setback = Reply.Failure.of(ErrorCode.UNAVAILABLE,
                    channel + " sends this client to node " + hint + ", but " + hinted.setback().message());
            if (call.isAppend() && hint != channel.node() && channel.equals(routingTable.link(channel.node()))) {
                routingTable.detours.seek(hinted, channel, call.request.key(), ioThread);
            }
        }
        if (failure.code() == ErrorCode.MISROUTED && routingTable.isProven() && (hint == 0 || call.hops > 0)) {
            witnesses.mayBeStale(channel);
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

    /** Writers wait for this answer about a history, and a majority that is too old for it shows that the shard names none. */
    private int tooManyUnknowing(PendingCall call) {
        int members = routingTable.candidates(call).size();
        return call.request instanceof Request.History ? Shards.majority(members) : members;
    }

    /** A lookup goes to any node, so its refusal stands only if more nodes give one than the directory can bear to lie. */
    private boolean needsAnotherOpinion(NodeChannel channel, PendingCall call) {
        if (!(call.request instanceof Request.Locate)) {
            return false;
        }
        int enough = Math.max(2, Shards.majority(routingTable.directoryMembers().size()));
        return refusals(channel, call) < Math.min(enough, routingTable.candidates(call).size());
    }

    /** Counts the channel's node among those that have refused the call. */
    private static int refusals(NodeChannel channel, PendingCall call) {
        call.refusedBy = including(call.refusedBy, channel);
        return call.refusedBy.size();
    }

    /** Counts it among those that are too old for the request. They have not judged it, so they second no refusal. */
    private static int unknowing(NodeChannel channel, PendingCall call) {
        call.unknownTo = including(call.unknownTo, channel);
        return call.unknownTo.size();
    }

    private static List<Integer> including(List<Integer> nodes, NodeChannel channel) {
        return Stream.concat(nodes.stream(), Stream.of(channel.node())).distinct().toList();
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
            NodeChannel hinted = routingTable.link(hint);
            holdOff(call, hinted != null && hinted.isSilent());
        }
    }

    private void tryNext(PendingCall call, int node) {
        if (call.isAppend()) {
            routingTable.leaders.guess(call.shard, node);
        } else {
            call.hint = node;
        }
    }

    private void answer(PendingCall call, Reply reply) {
        retries.found(call);
        if (call.lastWord == null || !(reply instanceof Reply.Failure)) {
            call.lastWord = reply;
            call.lastWordAt = ioThread.now();
        }
        settles(call);
    }

    /** Whether the call has its last word. It ends unless that would be "unknown" for the sake of a copy that is still out. */
    private boolean settles(PendingCall call) {
        Reply last = call.lastWord;
        if (last != null && !call.done && (ioThread.now() - call.deadline >= 0
                || ioThread.now() - call.lastWordAt > QUEUED_PATIENCE_NANOS || !call.gainsByWaiting(last))) {
            retries.found(call);
            ioThread.finish(call, last);
        }
        return last != null;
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
            call.heldForLink = waitsForTheLink(channel, call);
            if (call.heldForLink) {
                return;
            }
            call.abandonActive();
            if (call.request instanceof Request.Read) {
                channel.readWasOverdue(call);
            }
            if (call.setback == null) {
                call.setback = channel.setback();
            }
            int leader = otherLeader(channel, call);
            call.hint = leader != 0 ? leader : routingTable.after(call, channel.node());
            call.hops = 0;
            dispatch(call);
        }
    }

    /** On a full link a page or a large append queues behind others, or its connection is starved. A copy would only share that link. */
    private boolean waitsForTheLink(NodeChannel channel, PendingCall call) {
        long busyAt = Hedges.isPage(call)
                ? linkBusyAt.get()
                : Hedges.isLargeAppend(call) && otherLeader(channel, call) == 0 ? uplinkBusyAt.get() : Shared.NEVER;
        // Another node needs time too, and after a silent one so may a third.
        long half = (call.deadline - call.holdNanos() - (channel.isSilent() ? call.sentAt : call.startedAt)) / 2;
        return Shared.isBusy(busyAt, ioThread.now()) && !channel.isLongSilent()
                && ioThread.now() - call.sentAt < Math.min(QUEUED_PATIENCE_NANOS, half) + call.holdNanos();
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
