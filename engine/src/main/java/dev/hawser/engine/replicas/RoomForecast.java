package dev.hawser.engine.replicas;

import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.liveness.SelfCheck;
import dev.hawser.engine.loop.Loop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The room that nodes will have once this one's recent hand-overs show in their averages. Without it a node would go on
 * shedding for as long as an average lags, and the shards would then come back.
 */
final class RoomForecast {
    /** Leading an append costs a box about 250 µs. The bound keeps others' use of the machine out of the estimate. */
    private static final double MOST_SECONDS_PER_ENTRY = 500e-6;
    /** A peer with room is probably being handed shards by others as well. */
    private static final int GIVERS = 3;
    private static final double NEGLIGIBLE = 1e-4;

    private final Loop loop;
    private final FailureDetector view;
    private final ShardRates rates;
    /** What is still to show, by node. It fades as the average catches up. */
    private final Map<Integer, Double> changes = new HashMap<>();
    private long renewedAt;
    private double costPerRate;

    RoomForecast(Loop loop, FailureDetector view, ShardTable hosted) {
        this.loop = loop;
        this.view = view;
        renewedAt = loop.now();
        rates = new ShardRates(hosted, renewedAt);
    }

    void eachSecond() {
        rates.sample(loop.now());
    }

    /** Leading an entry costs about as much again as storing it, so the node's busy time is divided by both. */
    void renew(List<HostedShard> led) {
        double fade = Math.exp((double) (renewedAt - loop.now()) / SelfCheck.ROOM_MEMORY_NANOS);
        renewedAt = loop.now();
        changes.replaceAll((_, change) -> change * fade);
        changes.values().removeIf(change -> Math.abs(change) < NEGLIGIBLE);
        double work = 1 + rates.total() + led.stream().mapToDouble(shard -> rates.of(shard.id)).sum();
        costPerRate = Math.min((1 - Math.max(0, view.room(loop.self()))) / work,
                MOST_SECONDS_PER_ENTRY / loop.platform.machineLoad().cores());
    }

    double rate(int shard) {
        return rates.of(shard);
    }

    /** The share of a node's time that leading the shard takes. */
    double cost(int shard) {
        return costPerRate * rates.of(shard);
    }

    /** NaN if the node does not say. */
    double of(int node) {
        return view.room(node) + changes.getOrDefault(node, 0.0);
    }

    void expect(int shard, int successor) {
        changes.merge(loop.self(), cost(shard), Double::sum);
        changes.merge(successor, -GIVERS * cost(shard), Double::sum);
    }
}
