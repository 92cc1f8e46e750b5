package dev.hawser.engine.replicas;

import dev.hawser.consensus.DiskSpace;
import dev.hawser.consensus.HandOver;
import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.liveness.LeaderOrder;
import dev.hawser.engine.liveness.NodeHealth;
import dev.hawser.engine.liveness.NodeHealth.Grade;
import dev.hawser.engine.liveness.NodeHealth.Standing;
import dev.hawser.engine.liveness.SelfCheck;
import dev.hawser.engine.liveness.Succession;
import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.Shards;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Orders every hand-over of the shards that this node leads. A shard goes to another member if this node should not
 * lead it; back to its home, the first of its members, once that is preferred and can carry it; or to the member with
 * the most room, if this node is busy. It goes over a slow link only if it must: the others would stop waiting for that
 * successor before it had heard. journal/node-health.md has the measurements.
 */
public final class Balancer {
    /** A node with this much room takes its own shards back, however much their stand-ins have. */
    private static final double AMPLE_ROOM = SelfCheck.TIGHT_ROOM + 0.1;
    /** A shard returns to a home that will have this much less room than its stand-in, so that equals agree. */
    private static final double SLACK = 0.02;
    private static final long GAP_NANOS = 3_000_000;
    /** Handing everything over at once ends no sooner, and has a higher peak: journal/few-leaders.md. */
    private static final long URGENT_GAP_NANOS = GAP_NANOS / 8;
    private static final long BURST_NANOS = 16 * GAP_NANOS;
    /** Looking at a shard takes about a microsecond, so a node that leads many plans less often. */
    private static final long PLAN_NANOS_PER_SHARD = 400_000;

    private enum Motive {
        UNFIT, MOVING_OUT, HOMEWARD, RELIEF
    }

    private record Transfer(HostedShard shard, int to, Motive motive) {
        boolean mustGo() {
            return motive == Motive.UNFIT || motive == Motive.MOVING_OUT;
        }
    }

    private final Loop loop;
    private final ShardSet shards;
    private final FailureDetector view;
    private final Succession succession;
    private final LeaderOrder order;
    private final RoomForecast rooms;
    private final ArrayDeque<Transfer> planned = new ArrayDeque<>();
    private long planAt;
    private long balanceAt;
    private long plannedForChanges;
    private long nextTransferAt;
    private long servedAt;

    public Balancer(ShardSet shards, ShardTable hosted, Succession succession) {
        this.shards = shards;
        this.succession = succession;
        loop = shards.loop;
        view = shards.failureDetector;
        order = new LeaderOrder(loop, view);
        rooms = new RoomForecast(loop, view, hosted);
        planAt = loop.now();
        balanceAt = planAt;
        nextTransferAt = planAt;
        servedAt = planAt;
    }

    public void eachSecond() {
        rooms.eachSecond();
    }

    /** Returns whether transfers are waiting for their turn. */
    public boolean tick() {
        long now = loop.now();
        NodeHealth own = view.health(loop.self());
        rooms.leads(shards.led());
        servedAt = own.standing() == Standing.CANNOT_SERVE ? servedAt : now;
        if (view.changes() != plannedForChanges || (planned.isEmpty() && now - planAt >= 0)) {
            plannedForChanges = view.changes();
            plan(own);
        }
        nextTransferAt = now - Math.min(now - nextTransferAt, BURST_NANOS);
        while (!planned.isEmpty() && now - nextTransferAt >= 0) {
            Transfer transfer = planned.removeFirst();
            if (start(transfer, own)) {
                nextTransferAt += transfer.motive == Motive.UNFIT ? URGENT_GAP_NANOS : GAP_NANOS;
            }
        }
        return !planned.isEmpty();
    }

    private void plan(NodeHealth own) {
        planned.clear();
        // The heaviest go first, so that the fewest move.
        List<HostedShard> led = shards.led().stream().mapToObj(bit -> shards.get(Shards.ofOrdinal(bit)))
                .filter(Objects::nonNull).sorted(Comparator.comparingDouble(shard -> -rooms.rate(shard.id))).toList();
        rooms.newPlan();
        // A deep queue would all have to be sent again, and its cause would go with the shards.
        boolean balancing = (loop.now() - balanceAt >= 0 || view.isOverrun()) && !shards.fairQueue.isDeep();
        if (balancing) {
            // Nodes that went by the same news at the same moment would all give to one peer.
            balanceAt = loop.now() + loop.timeouts.news() + loop.platform.random().nextLong(loop.timeouts.failure());
        }
        for (HostedShard shard : led) {
            HandOver handOver = HandOver.of(shard.replica);
            Transfer transfer = handOver == null ? null : choose(shard, handOver, own, balancing);
            if (transfer != null) {
                planned.add(transfer);
                rooms.plan(shard.id, transfer.to);
            }
        }
        planAt = loop.now() + (own.isAtLeast(Grade.MAY_LEAD) ? led.size() * PLAN_NANOS_PER_SHARD : 0);
    }

    private @Nullable Transfer choose(HostedShard shard, HandOver handOver, NodeHealth own, boolean balancing) {
        List<Integer> members = order.usual(shard.replica);
        boolean movingOut = !members.contains(loop.self());
        if (movingOut || isUnfit(shard, own)) {
            List<Integer> heirs = order.byHealth(members).stream()
                    .filter(node -> (movingOut || view.health(node).outranks(own)) && handOver.isOpenTo(node, true))
                    .toList();
            heirs = heirs.stream().anyMatch(view::isClose) ? heirs.stream().filter(view::isClose).toList() : heirs;
            return heirs.isEmpty()
                    ? null
                    : new Transfer(shard, order.isLimited(members) ? heirs.getFirst() : firstWithRoom(heirs, shard.id),
                            movingOut ? Motive.MOVING_OUT : Motive.UNFIT);
        }
        if (!balancing) {
            return null;
        }
        int home = members.getFirst();
        if (home != loop.self() && view.health(home) == NodeHealth.WELL && view.isClose(home)
                && canCarry(home, shard.id)
                && handOver.isOpenTo(home, false)) {
            return new Transfer(shard, home, Motive.HOMEWARD);
        }
        if (order.isLimited(members)) {
            return null;
        }
        if (view.isOverrun()) {
            // Light shards go too, since their own appends would wait. An heir with less room would soon be overrun itself.
            return toRoomiest(shard, handOver, members, SelfCheck.TIGHT_ROOM + rooms.cost(shard.id));
        }
        return own == NodeHealth.BUSY ? relief(shard, handOver, members) : null;
    }

    /** The first heir, unless the shard would leave it busy and one that is as fit has clearly more room. */
    private int firstWithRoom(List<Integer> heirs, int shard) {
        int first = heirs.getFirst();
        if (rooms.of(first) - rooms.cost(shard) >= SelfCheck.TIGHT_ROOM) {
            return first;
        }
        return heirs.stream()
                .filter(node -> takesLoad(node) && rooms.of(node) > rooms.of(first) + SelfCheck.BUSY_MARGIN)
                .max(Comparator.comparingDouble(rooms::of)).orElse(first);
    }

    private boolean isUnfit(HostedShard shard, NodeHealth own) {
        return switch (own.standing()) {
            case SLOW -> shard.replica.isMajority(node -> view.health(node).isAtLeast(Grade.MAY_LEAD));
            // It waits until the others would have said the same of themselves. Without disk space on a majority,
            // another leader would do no better, and its election would use some.
            case CANNOT_SERVE -> loop.now() - servedAt >= loop.timeouts.news() && !DiskSpace.isExhausted(shard.replica);
            case DOWN, BUSY, ABLE -> false;
        };
    }

    private boolean canCarry(int home, int shard) {
        double cost = rooms.cost(shard);
        double theirs = rooms.of(home);
        return Double.isNaN(theirs)
                || (theirs >= 0 && theirs - cost >= Math.min(AMPLE_ROOM, rooms.of(loop.self()) + cost - SLACK));
    }

    private @Nullable Transfer relief(HostedShard shard, HandOver handOver, List<Integer> members) {
        double mine = rooms.of(loop.self());
        double usual = SelfCheck.usualRoom(
                members.stream().filter(node -> node != loop.self() && view.healthy(node)).mapToDouble(rooms::of));
        // The verdict outlasts its cause, so it is no reason by itself.
        if (mine >= Math.min(SelfCheck.TIGHT_ROOM, usual - SelfCheck.BUSY_MARGIN) || !rooms.isWorthMoving(shard.id)) {
            return null;
        }
        // Among nodes that are all full, room differs only by what is stolen.
        return toRoomiest(shard, handOver, members,
                Math.max(usual, Math.max(0, mine + 2 * rooms.cost(shard.id) + SelfCheck.BUSY_MARGIN / 2)));
    }

    private @Nullable Transfer toRoomiest(HostedShard shard, HandOver handOver, List<Integer> members, double needed) {
        return members.stream()
                .filter(node -> takesLoad(node) && view.isClose(node) && rooms.of(node) >= needed
                        && handOver.isOpenTo(node, false))
                .max(Comparator.comparingDouble(rooms::of)).map(node -> new Transfer(shard, node, Motive.RELIEF))
                .orElse(null);
    }

    /** A node may be held to be busy long after it has found room. */
    private boolean takesLoad(int node) {
        return view.health(node) == NodeHealth.WELL || view.health(node) == NodeHealth.BUSY;
    }

    private boolean start(Transfer transfer, NodeHealth own) {
        HandOver handOver = HandOver.of(transfer.shard.replica);
        if (handOver == null || !handOver.isOpenTo(transfer.to, transfer.mustGo())) {
            return false;
        }
        succession.handsOver(transfer.shard.id, transfer.to, switch (transfer.motive) {
            case UNFIT -> "this node " + own.describe();
            case MOVING_OUT -> "this node is leaving";
            case HOMEWARD -> "that node is first in their order, and is fit again";
            case RELIEF -> "this node is busy, and that one has more room";
        });
        // A node that is overrun can take seconds to read the acks for its last entries, which its successor has long had.
        handOver.start(transfer.to, own.grade() == Grade.FOLLOWS_ONLY || view.isOverrun());
        shards.timers.markDue(transfer.shard.id);
        loop.runDeferred();
        return true;
    }
}
