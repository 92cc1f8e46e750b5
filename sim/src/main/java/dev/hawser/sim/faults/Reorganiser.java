package dev.hawser.sim.faults;

import static dev.hawser.protocol.Shards.DIRECTORY;

import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.LeaderZones;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.Topology;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Violation;
import dev.hawser.sim.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Chooses an operator's changes to placement, nodes and keys. */
final class Reorganiser {
    private static final int MAX_NODES = 10;

    private final World world;
    private final Dice dice;
    private final Operator operator;
    private final LossBudget budget;
    /** Nodes that an order, perhaps still on its way, takes out of service. */
    private final Set<Integer> leaving = new TreeSet<>();

    Reorganiser(World world, Operator operator, LossBudget budget) {
        this.world = world;
        this.operator = operator;
        this.budget = budget;
        dice = world.dice;
    }

    void apply(Fault fault, Machine machine) {
        Topology topology = world.history.directory().topology();
        List<Integer> active = topology.active().stream().map(NodeSpec::id).filter(node -> !leaving.contains(node))
                .toList();
        switch (fault) {
            case MOVE -> move(dice.nextInt(world.shape.shards()), active);
            case MOVE_DIRECTORY -> move(DIRECTORY, active);
            case PREFER_LEADERS -> {
                if (world.history.directory().level() >= Build.FOURTH_LEVEL) {
                    operator.order(new Change.PreferLeaders(new LeaderZones(dice.shuffled(topology.active()).stream()
                            .limit(dice.nextInt(3)).map(NodeSpec::zone).toList())));
                }
            }
            case ADD_NODE -> {
                if (topology.nodes().size() < MAX_NODES) {
                    operator.addNode();
                }
            }
            case DRAIN_NODE -> {
                if (mayVacate(machine, active)) {
                    operator.order(new Change.DrainNode(machine.node));
                }
            }
            case REMOVE_NODE -> {
                if (world.history.directory().level() >= Build.THIRD_LEVEL && dice.oneIn(3)) {
                    removeOrDrainAnother(machine, active);
                } else {
                    remove(machine, active);
                }
            }
            case ROTATE_KEYS -> operator.rotateKeys(topology.members().stream().map(NodeEntry::id)
                    .filter(node -> isKnown(node) && (node == machine.node || !dice.oneIn(3))).toList());
            case ROTATE_AUTHORITY -> {
                if (topology.members().stream().allMatch(node -> isKnown(node.id()))) {
                    operator.rotateAuthority();
                }
            }
            default -> throw new IllegalArgumentException(fault + " is not a reorganisation");
        }
    }

    private boolean isKnown(int node) {
        return world.machines().stream().anyMatch(machine -> machine.node == node);
    }

    private void move(int shard, List<Integer> active) {
        int size = Math.min(active.size(), dice.oneIn(6) ? dice.among(3, 4, 5) : world.shape.replicas());
        if (budget.shrinkTo(size)) {
            operator.move(shard, dice.shuffled(active).subList(0, size));
        }
    }

    private void remove(Machine machine, List<Integer> active) {
        if (!budget.mayLose(machine) || !mayVacate(machine, active) || !budget.mayLose(machine)) {
            return;
        }
        Machine rival = world.machine(dice.shuffled(active.stream().filter(this::isKnown).toList()).getFirst());
        if (dice.oneIn(2) || !budget.mayLose(rival) || !leaving.add(rival.node)) {
            budget.markRemoved(machine);
            operator.remove(machine.node, outcome -> {
                if (outcome.refusal() != null) {
                    spare(machine);
                }
            });
        } else {
            removeOneOf(List.of(machine, rival));
        }
    }

    /** Two operators at once have each seen that the shards can spare one node. They may not be able to spare both. */
    private void removeOneOf(List<Machine> machines) {
        long checkedAt = world.history.directory().version();
        Set<Machine> removed = new HashSet<>();
        for (Machine machine : machines) {
            budget.markRemoved(machine);
            operator.order(List.of(new Change.RemoveNode(machine.node, checkedAt)), outcome -> {
                if (outcome.refusal() != null) {
                    spare(machine);
                } else if (removed.add(machine) && removed.size() > 1) {
                    throw new Violation("one removal at a time", machines + " were removed on the same check");
                }
            });
        }
    }

    /** Two operators at once have seen that the shards can spare one node. One removes it, and one drains another. */
    private void removeOrDrainAnother(Machine machine, List<Integer> active) {
        if (!budget.mayLose(machine) || !mayVacate(machine, active)) {
            return;
        }
        int drained = dice.shuffled(active.stream().filter(node -> node != machine.node).toList()).getFirst();
        leaving.add(drained);
        budget.markRemoved(machine);
        Directory seen = world.history.directory();
        Change look = new Change.Premise(seen.topology().asOrdered());
        Change removal = new Change.RemoveNode(machine.node, seen.version());
        Set<Change> applied = new HashSet<>();
        for (Change change : dice.shuffled(List.of(removal, new Change.DrainNode(drained)))) {
            operator.order(List.of(look, change), outcome -> {
                if (outcome.refusal() == null) {
                    applied.add(change);
                } else if (change.equals(removal)) {
                    spare(machine);
                } else {
                    leaving.remove(drained);
                }
                if (applied.size() > 1) {
                    throw new Violation("one removal at a time",
                            machine + " was removed, and node " + drained + " drained, on the same check");
                }
            });
        }
    }

    private void spare(Machine machine) {
        budget.markSpared(machine);
        leaving.remove(machine.node);
    }

    /** With no node to take its seats, the node's shards shrink. */
    private boolean mayVacate(Machine machine, List<Integer> active) {
        return active.contains(machine.node) && active.size() > 1 && budget.shrinkTo(active.size() - 1)
                && leaving.add(machine.node);
    }
}
