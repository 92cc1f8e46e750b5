package dev.hawser.engine.replicas;

import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.Shards;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * What leading a shard does to a node's room. A node's average would take many seconds to show a hand-over, and all
 * that time it would be given more, or shed more. So each node corrects its own by this estimate at once.
 */
final class RoomForecast {
    /** Leading an append costs a box about 250 µs. The bound keeps others' use of the machine out of the estimate. */
    private static final double MOST_SECONDS_PER_ENTRY = 500e-6;
    /** A peer with room may be handed shards by another node in the same moment. */
    private static final int GIVERS = 2;
    /** Fewer appends a second than this are not worth a hand-over. */
    private static final double TRICKLE = 1;

    private final Loop loop;
    private final FailureDetector view;
    private final ShardRates rates;
    /** What the plan that is being made would change, by node. */
    private final Map<Integer, Double> planned = new HashMap<>();
    private BitSet led = new BitSet();
    private double costPerRate;
    private double leastWorthMoving;

    RoomForecast(Loop loop, FailureDetector view, ShardTable hosted) {
        this.loop = loop;
        this.view = view;
        rates = new ShardRates(hosted, loop.now());
    }

    /** Leading an entry costs about as much again as storing it, so the node's busy time is divided by both. */
    void eachSecond() {
        rates.sample(loop.now());
        double leading = rateOf(led);
        leastWorthMoving = Math.max(TRICKLE, leading / Math.max(1, led.cardinality()) / 2);
        costPerRate = Math.min((1 - Math.max(0, view.room(loop.self()))) / (1 + rates.total() + leading),
                MOST_SECONDS_PER_ENTRY / loop.platform.machineLoad().cores());
    }

    /** Takes the shards that this node leads, by ordinal. */
    void leads(BitSet now) {
        if (!now.equals(led)) {
            view.expectRoom(costPerRate * (rateOf(led) - rateOf(now)));
            led = now;
        }
    }

    private double rateOf(BitSet ordinals) {
        return ordinals.stream().mapToDouble(bit -> rates.of(Shards.ofOrdinal(bit))).sum();
    }

    double rate(int shard) {
        return rates.of(shard);
    }

    /** A shard that is light beside the others that this node leads would relieve it of nothing. */
    boolean isWorthMoving(int shard) {
        return rates.of(shard) >= leastWorthMoving;
    }

    /** The share of a node's time that leading the shard takes. */
    double cost(int shard) {
        return costPerRate * rates.of(shard);
    }

    /** Once the plan is carried out. NaN if the node does not say. */
    double of(int node) {
        return view.room(node) + planned.getOrDefault(node, 0.0);
    }

    void newPlan() {
        planned.clear();
    }

    void plan(int shard, int successor) {
        planned.merge(loop.self(), cost(shard), Double::sum);
        planned.merge(successor, -GIVERS * cost(shard), Double::sum);
    }
}
