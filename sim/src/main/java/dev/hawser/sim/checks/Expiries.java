package dev.hawser.sim.checks;

import static dev.hawser.sim.world.Scheduler.MILLI;

import dev.hawser.api.Lease;
import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.Placement;
import dev.hawser.directory.topology.Topology;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Watcher;
import dev.hawser.sim.world.World;
import dev.hawser.transport.Identity;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Knows which retirements have completed, by the rule of the operator's commands: no generation has a majority left that
 * could confirm the key or the seat, and the leases that were given before that have run out.
 */
public final class Expiries implements Watcher {
    private record Change(long version, Topology topology) {}

    private final World world;
    private final IntPredicate mayLie;
    /** The highest directory version that each machine has ever had on its disk. It may have lost it since. */
    private final Map<Machine, Long> heard = new HashMap<>();
    private final ArrayDeque<Change> spreading = new ArrayDeque<>();
    private Topology newest;
    private Topology completed;

    public Expiries(World world, IntPredicate mayLie) {
        this.world = world;
        this.mayLie = mayLie;
        newest = world.history.directory().topology();
        completed = newest;
        world.watch(this);
    }

    public boolean isKeyExpired(Identity node) {
        return completed.hasNode(node.node()) && node.rank() < completed.node(node.node()).keyFloor();
    }

    /** Whether the node has no seat in the shard, and no client may still believe that it has. */
    public boolean isSeatExpired(int node, int shard) {
        return world.history.directory().topology().placement(shard).generations().stream()
                .skip(completed.placement(shard).settled()).noneMatch(each -> each.voters().contains(node));
    }

    @Override
    public void stepped(Boot boot) {
        Directory directory = world.history.directory();
        if (directory.version() > (spreading.isEmpty() ? 0 : spreading.getLast().version)
                && !directory.topology().equals(newest)) {
            newest = directory.topology();
            spreading.add(new Change(directory.version(), newest));
        }
        long version = boot.engine().directory().version();
        if (version > heard.getOrDefault(boot.machine, 0L) && boot.store().isIdle()) {
            heard.put(boot.machine, version);
            while (!spreading.isEmpty() && hasSpread(spreading.element())) {
                Topology spread = spreading.remove().topology;
                world.scheduler.after(Lease.OUTLAST_MILLIS * MILLI, () -> complete(spread));
            }
        }
    }

    private void complete(Topology topology) {
        if (topology.nodes().stream().anyMatch(node -> completed.hasNode(node.id())
                && node.keyFloor() > completed.node(node.id()).keyFloor())) {
            world.reach(Landmark.RETIREMENT_COMPLETED);
        }
        completed = topology;
    }

    private boolean hasSpread(Change change) {
        IntPredicate unheard = node -> world.machines().stream()
                .anyMatch(machine -> machine.node == node && heard.getOrDefault(machine, 0L) < change.version);
        return change.topology.placements().stream().flatMap(placement -> placement.generations().stream())
                .map(Placement.Generation::voters)
                // Where the liars are a majority by themselves, no node's hearing changes that.
                .noneMatch(voters -> isMajority(voters, isMajority(voters, mayLie) ? unheard : unheard.or(mayLie)));
    }

    private static boolean isMajority(List<Integer> voters, IntPredicate counts) {
        return 2 * voters.stream().filter(counts::test).count() > voters.size();
    }
}
