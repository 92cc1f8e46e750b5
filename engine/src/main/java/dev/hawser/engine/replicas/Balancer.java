package dev.hawser.engine.replicas;

import dev.hawser.consensus.DiskSpace;
import dev.hawser.consensus.HandOver;
import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.liveness.LeaderOrder;
import dev.hawser.engine.liveness.NodeHealth;
import dev.hawser.engine.liveness.NodeHealth.Grade;
import dev.hawser.engine.liveness.NodeHealth.Standing;
import dev.hawser.engine.liveness.Succession;
import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.Shards;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Orders every hand-over of the shards that this node leads. A shard goes to another member if this node should not lead
 * it; to a fit member in a zone that the operator prefers; and back to its home, the first of its members, once that would serve it about as well. It goes over a slow link only
 * if it must: the others would stop waiting for that successor before it had heard. journal/leader-score.md has the
 * measurements.
 */
public final class Balancer {
    /** A node with this much room takes its own shards back, however much their stand-ins have. */
    private static final double AMPLE_ROOM = 0.35;
    /** Otherwise it needs about as much as they have, so that it is not loaded while it compiles its code and catches up. */
    private static final double SLACK = 0.05;
    private static final long GAP_NANOS = 3_000_000;
    /** Handing everything over at once ends no sooner, and has a higher peak: journal/few-leaders.md. */
    private static final long URGENT_GAP_NANOS = GAP_NANOS / 8;
    private static final long BURST_NANOS = 16 * GAP_NANOS;
    /** Looking at a shard takes about a microsecond, so a node that leads many plans less often. */
    private static final long PLAN_NANOS_PER_SHARD = 400_000;

    private enum Motive {
        UNFIT, MOVING_OUT, HOMEWARD
    }

    private record Transfer(HostedShard shard, int to, Motive motive) {}

    private final Loop loop;
    private final ShardSet shards;
    private final FailureDetector view;
    private final Succession succession;
    private final LeaderOrder order;
    private final ArrayDeque<HostedShard> planned = new ArrayDeque<>();
    private long planAt;
    private long plannedForChanges;
    private long nextTransferAt;
    private long servedAt;

    public Balancer(ShardSet shards, Succession succession) {
        this.shards = shards;
        this.succession = succession;
        loop = shards.loop;
        view = shards.failureDetector;
        order = new LeaderOrder(loop, view);
        planAt = loop.now();
        nextTransferAt = planAt;
        servedAt = planAt;
    }

    /** Returns whether transfers are waiting for their turn. */
    public boolean tick() {
        long now = loop.now();
        NodeHealth own = view.health(loop.self());
        servedAt = own.standing() == Standing.CANNOT_SERVE ? servedAt : now;
        if (view.changes() != plannedForChanges || (planned.isEmpty() && now - planAt >= 0)) {
            plannedForChanges = view.changes();
            plan(own);
        }
        nextTransferAt = now - Math.min(now - nextTransferAt, BURST_NANOS);
        while (!planned.isEmpty() && now - nextTransferAt >= 0) {
            // It is chosen again, since the shards that went before it may have slowed its successor down.
            Transfer transfer = choose(planned.removeFirst(), own);
            if (transfer != null) {
                start(transfer, own);
                nextTransferAt += transfer.motive == Motive.UNFIT ? URGENT_GAP_NANOS : GAP_NANOS;
            }
        }
        return !planned.isEmpty();
    }

    private void plan(NodeHealth own) {
        planned.clear();
        shards.led().stream().mapToObj(bit -> shards.get(Shards.ofOrdinal(bit)))
                .filter(shard -> shard != null && choose(shard, own) != null).forEach(planned::add);
        long pause = Math.max(loop.timeouts.news(), shards.led().cardinality() * PLAN_NANOS_PER_SHARD);
        planAt = loop.now() + (own.isAtLeast(Grade.MAY_LEAD) ? pause : 0);
    }

    private @Nullable Transfer choose(HostedShard shard, NodeHealth own) {
        HandOver handOver = HandOver.of(shard.replica);
        if (handOver == null) {
            return null;
        }
        List<Integer> members = order.usual(shard.replica);
        boolean movingOut = !members.contains(loop.self());
        if (movingOut || isUnfit(shard, own)) {
            List<Integer> heirs = order.byHealth(members).stream()
                    .filter(node -> (movingOut || wouldDoBetter(node, own)) && handOver.isOpenTo(node, true)).toList();
            return heirs.isEmpty()
                    ? null
                    : new Transfer(shard, firstQuick(heirs), movingOut ? Motive.MOVING_OUT : Motive.UNFIT);
        }
        if (members.getFirst() == loop.self()) {
            return null;
        }
        int zone = order.zoneRank(loop.self());
        return members.stream()
                .filter(node -> (order.zoneRank(node) < zone
                        || (node.equals(members.getFirst()) && wouldDoAsWell(node)))
                        && mayBeGiven(node) && handOver.isOpenTo(node, false))
                .findFirst().map(node -> new Transfer(shard, node, Motive.HOMEWARD)).orElse(null);
    }

    private boolean isUnfit(HostedShard shard, NodeHealth own) {
        return switch (own.standing()) {
            case SLOW -> view.score.sheds(shard.id);
            // It waits until the others would have said the same of themselves. Without disk space on a majority,
            // another leader would do no better, and its election would use some.
            case CANNOT_SERVE -> loop.now() - servedAt >= loop.timeouts.news() && !DiskSpace.isExhausted(shard.replica);
            case DOWN, ABLE -> false;
        };
    }

    private boolean wouldDoBetter(int node, NodeHealth own) {
        return view.health(node).outranks(own)
                && (own.standing() != Standing.SLOW || view.delay(node) < view.delay(loop.self()));
    }

    /** A deep queue would all have to be sent again, which pays only if the other node has none. */
    private boolean mayBeGiven(int node) {
        return view.health(node) == NodeHealth.WELL && isClose(node)
                && (!shards.fairQueue.isDeep() || view.score.isFarLonger(view.delay(loop.self()), view.delay(node)));
    }

    private boolean wouldDoAsWell(int node) {
        return !view.score.isFarLonger(view.delay(node), view.delay(loop.self()))
                && view.room(node) >= Math.clamp(view.room(loop.self()) - SLACK, 0, AMPLE_ROOM);
    }

    /** The first in the shard's order, so that a node's shards spread out; but not one that is far slower than another. */
    private int firstQuick(List<Integer> heirs) {
        List<Integer> close = heirs.stream().anyMatch(this::isClose)
                ? heirs.stream().filter(this::isClose).toList()
                : heirs;
        Standing best = view.health(close.getFirst()).standing();
        long least = close.stream().filter(node -> view.health(node).standing() == best).mapToLong(view::delay).min()
                .orElseThrow();
        return close.stream().filter(node -> view.delay(node) <= view.score.bar(least)).findFirst().orElseThrow();
    }

    /** Whether a message to a peer is answered before it would be sent again. */
    private boolean isClose(int node) {
        return view.roundTrip(node) < loop.timeouts.retry();
    }

    private void start(Transfer transfer, NodeHealth own) {
        succession.handsOver(transfer.shard.id, transfer.to, switch (transfer.motive) {
            case UNFIT -> "this node " + own.describe();
            case MOVING_OUT -> "this node is leaving";
            case HOMEWARD -> "that node comes first in their order, and is fit";
        });
        // A slow node can take seconds to get the acks for its last entries.
        Objects.requireNonNull(HandOver.of(transfer.shard.replica)).start(transfer.to,
                own.grade() == Grade.FOLLOWS_ONLY, own == NodeHealth.SLOW ? view.delay(transfer.to) : 0);
        shards.timers.markDue(transfer.shard.id);
        loop.runDeferred();
    }
}
