package dev.hawser.sim.faults;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.consensus.Replica;
import dev.hawser.protocol.Shards;
import dev.hawser.sim.checks.OneHistory;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.History.Fact;
import dev.hawser.sim.world.Violation;
import dev.hawser.sim.world.World;
import java.util.List;
import java.util.Set;

/** Asks what {@code node safe-to-stop} and {@code node remove} ask, and checks each yes against the logs. Time passes. */
record SafeToStop(World world, List<Integer> members) {
    /** {@code needed} has, for some shards of these members, an entry that must not be lost. */
    void check(List<Fact> needed) {
        List<Boot> running = List.copyOf(world.network.running());
        if (running.isEmpty() || needed.isEmpty()) {
            return;
        }
        ClusterStatus status = new Survey(world).look(running);
        for (Fact fact : needed) {
            int shard = fact.entry.shard();
            List<Integer> holders = running.stream().filter(boot -> holds(boot, fact)).map(Boot::node).toList();
            for (int node : members) {
                if (!status.shardsNeeding(Set.of(node)).contains(shard)
                        && holders.stream().filter(other -> other != node).count() < Shards.majority(members.size())) {
                    throw new Violation("safe to stop",
                            "node " + node + " may go, and only " + holders + " have " + fact);
                }
            }
        }
    }

    private boolean holds(Boot boot, Fact fact) {
        Replica replica = boot.engine().replica(fact.entry.shard());
        return replica != null && OneHistory.holds(world.history.fact(replica.log().last().hash()), fact);
    }
}
