package dev.hawser.sim.faults;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.consensus.Replica;
import dev.hawser.directory.topology.Placement;
import dev.hawser.protocol.Shards;
import dev.hawser.sim.checks.OneHistory;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.History.Fact;
import dev.hawser.sim.world.Violation;
import dev.hawser.sim.world.World;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks what {@code node safe-to-stop} and {@code node remove} ask, and checks each yes against the logs. */
record SafeToStop(World world) {
    /** {@code needed} has, for some shards of these members, an entry that must not be lost. Time passes. */
    void check(List<Integer> members, List<Fact> needed) {
        List<Boot> running = List.copyOf(world.network.running());
        if (!running.isEmpty() && !needed.isEmpty()) {
            ClusterStatus status = new Survey(world).look(running);
            needed.forEach(fact -> judge(status, members, fact,
                    running.stream().filter(boot -> holds(boot, fact)).map(Boot::node).toList()));
        }
    }

    /** The same with no wait, for what the leaders have committed. The answer is null if no node runs, or one has a twin. */
    void lookMeanwhile(Consumer<@Nullable ClusterStatus> then) {
        List<Boot> running = List.copyOf(world.network.running());
        if (running.isEmpty() || running.stream().map(Boot::node).distinct().count() < running.size()) {
            then.accept(null);
            return;
        }
        Map<Fact, List<Integer>> holders = new LinkedHashMap<>();
        for (int shard = Shards.DIRECTORY; shard < world.shape.shards(); shard++) {
            for (Boot boot : running) {
                Replica replica = boot.engine().replica(shard);
                Fact fact = replica != null && replica.takesProposals()
                        ? world.history.fact(replica.log().committed().hash())
                        : null;
                if (fact != null && world.history.isCommitted(fact)) {
                    holders.put(fact, new ArrayList<>());
                }
            }
        }
        new Survey(world).lookMeanwhile(boot -> holders.forEach((fact, nodes) -> {
            if (holds(boot, fact)) {
                nodes.add(boot.node());
            }
        }), status -> {
            holders.forEach((fact, nodes) -> {
                Placement placement = status.topology().placement(fact.entry.shard());
                if (!placement.moving()) {
                    judge(status, placement.current(), fact, nodes);
                }
            });
            then.accept(status);
        });
    }

    private static void judge(ClusterStatus status, List<Integer> members, Fact fact, List<Integer> holders) {
        for (int node : members) {
            if (!status.shardsNeeding(Set.of(node)).contains(fact.entry.shard())
                    && members.stream().filter(other -> other != node && holders.contains(other)).count() < Shards
                            .majority(members.size())) {
                throw new Violation("safe to stop", "node " + node + " may go, and only " + holders + " have " + fact);
            }
        }
    }

    private boolean holds(Boot boot, Fact fact) {
        Replica replica = boot.engine().replica(fact.entry.shard());
        return replica != null && OneHistory.holds(world.history.fact(replica.log().last().hash()), fact);
    }
}
