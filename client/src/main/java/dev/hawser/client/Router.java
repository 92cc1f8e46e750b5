package dev.hawser.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;

/** Decides, after each thing that happens to a call, whether it ends, moves on at once or waits. */
final class Router implements Link.Observer {
    private static final int HOPS = 3;
    private static final int QUICK_ATTEMPTS = 3;
    /** After this long without an answer from a node that still answers pings, another is asked as well. */
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(700);
    /** Long enough to have fetched routes that name a node which has just been added. */
    private static final long UNKNOWN_NODE_NANOS = TimeUnit.SECONDS.toNanos(1);

    final Topology topology;
    final Retries retries;
    final Hedges hedges;
    private final Lane lane;
    private final Locations locations;
    private final Lookups lookups;

    Router(Lane lane, Shared shared, EventLoop loop) {
        this.lane = lane;
        locations = shared.locations();
        topology = new Topology(shared, loop, this);
        retries = new Retries(this::dispatch, lane::wakeSoon);
        hedges = new Hedges(this::overdue, lane::wakeSoon);
        lookups = new Lookups(lane, shared, topology, this::dispatch);
    }

    void dispatch(Call call) {
        // A call that is out of time stays unsent, so that it fails for certain instead of as unknown.
        if (call.done || expire(call, System.nanoTime()) || !lookups.prepare(call) || retries.holdBack(call)) {
            return;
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

    /** Ends the call if it is out of time, and otherwise looks elsewhere if its node is taking too long. */
    void review(Call call, long now) {
        Link link = call.active;
        if (!call.done && !expire(call, now) && link != null && now - call.sentAt > PATIENCE_NANOS + call.holdNanos()) {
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
        if (call.pinned != 0) {
            call.setback = Reply.Failure.of(ErrorCode.BAD_REQUEST, "the cluster has no node " + call.pinned);
            if (System.nanoTime() - call.startedAt > UNKNOWN_NODE_NANOS) {
                lane.finish(call, call.setback);
                return;
            }
        } else if (topology.unreachableSince(call.startedAt)) {
            lane.finish(call, Reply.Failure.of(ErrorCode.UNAVAILABLE,
                    "no seed node answers; check that the cluster is running and that the profile is its own"
                            + (call.setback == null ? "" : ". Last, " + call.setback.message())));
            return;
        }
        holdOff(call);
    }

    private void holdOff(Call call) {
        if (call.isAppend() && call.pinned == 0) {
            retries.search(call);
        } else {
            retries.pause(call);
        }
        lookups.stuck(call);
    }

    @Override
    public void replied(Link link, Call call, Reply reply) {
        if (reply instanceof Reply.Failure failure) {
            refused(link, call, failure);
            return;
        }
        if (!call.fits(reply)) {
            refused(link, call, Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, link + " sent the wrong kind of reply"));
            return;
        }
        call.attemptEnded(link, true);
        hedges.answered(call, System.nanoTime());
        if (reply instanceof Reply.Routes routes) {
            topology.hear(link.node(), routes);
            if (!topology.trusted()) {
                askAnotherWitness(link, call);
                return;
            }
        } else if (reply instanceof Reply.Located located && call.request instanceof Request.Locate locate) {
            locations.put(new Locations.Name(locate.key(), locate.tenant()), located.shards());
        } else if (call.isAppend() && call.pinned == 0) {
            topology.leads(call.shard, link.node());
        }
        answer(call, reply);
    }

    private void askAnotherWitness(Link link, Call call) {
        call.setback = Reply.Failure.of(ErrorCode.UNAVAILABLE, "no second node confirms the routes of " + link
                + ", which may have been removed; check that the cluster is running, and the profile's seeds");
        call.hint = Call.ANOTHER_WITNESS;
        if (call.attempts < QUICK_ATTEMPTS) {
            dispatch(call);
        } else {
            retries.pause(call);
        }
    }

    private void refused(Link link, Call call, Reply.Failure failure) {
        boolean unknown = failure.code() == ErrorCode.OUTCOME_UNKNOWN;
        if (!call.attemptEnded(link, unknown)) {
            return;
        }
        boolean worthRetrying = switch (failure.code()) {
            case MISROUTED, UNAVAILABLE, BEHIND, DISK_FULL -> true;
            case OUTCOME_UNKNOWN -> call.repeatable();
            default -> false;
        };
        if (!worthRetrying || call.pinned != 0) {
            answer(call, failure);
            return;
        }
        // "Ask elsewhere" explains less than whatever was said there.
        if (failure.code() != ErrorCode.MISROUTED || call.setback == null) {
            call.setback = failure;
        }
        if (failure.code() == ErrorCode.MISROUTED && failure.version() > topology.version()) {
            lookups.routesAreStale(call, link.node());
        }
        if (call.isAppend() && failure.code() == ErrorCode.BEHIND && failure.tryNode() == 0) {
            // The leader has yet to hear of this tenant or key, which must not hold up the shard's other tenants.
            retries.found(call);
            call.hint = topology.after(call, link.node());
            retries.pause(call);
            return;
        }
        moveOn(call, link.node(), failure.tryNode());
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
            next = topology.after(call, from);
        }
        if (call.isAppend()) {
            topology.leads(call.shard, next);
        } else {
            call.hint = next;
        }
        if (atOnce) {
            dispatch(call);
        } else {
            holdOff(call);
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
        if (!call.repeatable()) {
            lane.finish(call, call.setback);
        } else if (call.pinned != 0) {
            retries.pause(call);
        } else {
            dispatch(call);
        }
    }

    @Override
    public void overdue(Link link, Call call) {
        if (link.equals(call.active) && call.pinned == 0 && call.repeatable()) {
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
        if (call.pinned != 0 && link.failedSince(call.startedAt)) {
            lane.finish(call, call.setback);
        } else {
            dispatch(call);
        }
    }
}
