package dev.hawser.sim.client;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.Placement;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.Shards;
import dev.hawser.sim.faults.Operator;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.sim.world.Violation;
import dev.hawser.sim.world.World;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Retires most or all of a shard's keys while its clients are idle, paused or cut off. Only then do those keys lie, at their
 * nodes' addresses. Every client has an honest seed, which is slower but can be reached whenever the liars can.
 */
public final class Takeover {
    private final World world;
    private final Dice dice;
    private final Operator operator;
    private final Workload workload;
    private final List<Integer> victims;
    private final boolean byRemoval;

    public Takeover(World world, Operator operator, Workload workload) {
        this.world = world;
        this.operator = operator;
        this.workload = workload;
        dice = world.dice;
        List<Integer> members = dice.shuffled(world.keys.genesis().voters(0));
        byRemoval = world.shape.nodes() >= 2 * members.size();
        boolean all = world.shape.nodes() > members.size() && (byRemoval || dice.oneIn(2));
        victims = all ? members : members.subList(0, Shards.majority(members.size()));
        workload.liars.bide(victims.stream().map(world::machine).toList());
        workload.liars.use(dice.oneIn(4) ? null : dice.pick(List.of(Tactic.REASSURE, Tactic.FORGE)));
    }

    /** With twice a shard's nodes, its members are replaced and removed. Otherwise their keys are rotated. */
    public static Shape shape(Dice dice) {
        int replicas = dice.among(3, 5);
        return Shape.plain(replicas + dice.among(0, 1, replicas, replicas), replicas, dice.among(1, 2));
    }

    /** Returns when the clients have been back among the liars for a while. */
    public void run() {
        Runnable comeBack = workload.sendAway();
        if (byRemoval) {
            remove();
        } else {
            operator.rotateKeys(victims);
        }
        await("the keys are retired", workload.liars::haveOnlyExpiredKeys);
        workload.liars.squat();
        world.scheduler.run(dice.nextLong(2 * SECOND));
        comeBack.run();
        world.scheduler.run(dice.nextLong(3 * SECOND, 6 * SECOND));
    }

    private void remove() {
        List<Integer> others = world.machines().stream().map(machine -> machine.node)
                .filter(node -> !victims.contains(node)).toList();
        IntStream.range(DIRECTORY, world.shape.shards()).forEach(shard -> operator.move(shard, dice.shuffled(others)));
        await("the shards move", () -> topology().placements().stream().map(Placement::current)
                .allMatch(others::containsAll));
        victims.forEach(node -> operator.order(Change.RemoveNode.byForce(node)));
        await("the nodes are removed", operator::isIdle);
        // An honest process that is told of its removal stops, and tells no client.
        victims.stream().map(world::machine).forEach(Machine::kill);
    }

    private void await(String what, BooleanSupplier condition) {
        world.scheduler.runUntil(condition, 60 * SECOND);
        if (!condition.getAsBoolean()) {
            throw new Violation("progress", "it does not happen that " + what);
        }
    }

    private Topology topology() {
        return world.history.directory().topology();
    }
}
