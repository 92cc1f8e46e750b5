package dev.hawser.sim.client;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.sim.faults.Operator;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.World;
import java.util.List;

/** Turns as many nodes into liars as a shard can bear, and has the operator act against them while clients sleep. */
public final class Conspiracy {
    private final World world;
    private final Dice dice;
    private final Operator operator;
    private final Workload workload;

    public Conspiracy(World world, Operator operator, Workload workload) {
        this.world = world;
        this.operator = operator;
        this.workload = workload;
        dice = world.dice;
    }

    /** The most liars that are a minority of every generation. The cluster needs as many spare nodes. */
    public static int size(int replicas) {
        return (replicas - 1) / 2;
    }

    public void start() {
        if (dice.oneIn(2)) {
            workload.liars.use(dice.pick(List.of(Tactic.values())));
        }
        // Leaders get the appends, and so have the most to lie about.
        Machine first = dice.oneIn(2)
                ? world.machine(world.keys.genesis().voters(0).getFirst())
                : dice.pick(world.machines());
        List<Machine> others = dice.shuffled(world.machines().stream().filter(each -> !each.equals(first)).toList());
        enlist(first);
        others.stream().limit(size(world.shape.replicas()) - 1L).forEach(this::enlist);
    }

    private void enlist(Machine liar) {
        workload.liars.corrupt(liar);
        world.scheduler.after(dice.nextLong(500 * MILLI, 4 * SECOND), () -> {
            workload.lull();
            world.scheduler.after(dice.spread(MILLI, 100 * MILLI), () -> actAgainst(liar));
        });
    }

    private void actAgainst(Machine liar) {
        switch (dice.nextInt(7)) {
            case 0 -> operator.order(Change.RemoveNode.byForce(liar.node));
            case 1 -> operator.rotateKeys(List.of(liar.node));
            case 2 -> operator.revokeKey(liar);
            default -> {
                List<Integer> others = world.history.directory().topology().active().stream().map(NodeSpec::id)
                        .filter(node -> !workload.liars.nodes().contains(node)).toList();
                for (int shard = dice.oneIn(2) ? DIRECTORY : 0; shard < world.shape.shards(); shard++) {
                    operator.move(shard, dice.shuffled(others).subList(0, world.shape.replicas()));
                }
            }
        }
    }
}
