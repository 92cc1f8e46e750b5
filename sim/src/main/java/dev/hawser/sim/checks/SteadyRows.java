package dev.hawser.sim.checks;

import dev.hawser.consensus.Replica;
import dev.hawser.protocol.Shards;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.World;

/** A row takes and commits entries by itself, or lets ticks pass, only while nothing else in its replica waits for them. */
final class SteadyRows extends Check {
    SteadyRows(World world) {
        super(world, "steady rows");
    }

    @Override
    public void stepped(Boot boot) {
        for (int shard = Shards.DIRECTORY; shard < boot.engine().directory().shardCount(); shard++) {
            Replica replica = boot.engine().replica(shard);
            if (replica != null && (replica.row().isSteady() || replica.row().isAtRest()) && !replica.isSettled()) {
                throw violation(
                        boot + " has a steady or resting row for shard " + shard + ", whose replica is not settled");
            }
        }
    }
}
