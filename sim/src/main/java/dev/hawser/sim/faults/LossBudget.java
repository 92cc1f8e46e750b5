package dev.hawser.sim.faults;

import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.quorum.HardState;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.WatchedStore;
import dev.hawser.sim.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Keeps faults within the promise: only a minority of any shard's members may at once have lost their disks, have a
 * twin, or have been removed or declared lost.
 */
final class LossBudget {
    private final World world;
    private final Set<Integer> removing = new TreeSet<>();
    /** Processes that were running when their nodes were declared lost. */
    private final Set<Boot> writtenOff = new HashSet<>();
    /** Founders that a vouch may have left out of a first election, after which they count as empty until they catch up. */
    private final Set<Machine> leftOut = new HashSet<>();
    /** No shard has had, or has been ordered to have, fewer members than this. */
    private int fewestMembers;

    LossBudget(World world) {
        this.world = world;
        fewestMembers = world.shape.replicas();
    }

    boolean mayLose(Machine machine) {
        Set<Integer> lost = lost();
        lost.add(machine.node);
        leftOut.forEach(founder -> lost.add(founder.node));
        return machine.isFounded() && 2 * lost.size() < fewestMembers;
    }

    /** Returns whether a vouch may let shards be founded without all their members, and if so counts on that. */
    boolean allowVouch() {
        List<Machine> founders = world.machines().stream().filter(LossBudget::isYetToFound).toList();
        boolean allowed = founders.isEmpty() || lost().isEmpty();
        leftOut.addAll(allowed ? founders : List.of());
        return allowed;
    }

    private static boolean isYetToFound(Machine machine) {
        WatchedStore store = machine.lastStore();
        return store != null
                && store.shadows().values().stream().anyMatch(each -> each.syncedHardState.equals(HardState.FOUNDING));
    }

    /** Returns whether shards may be given so few members, and if so counts on that. */
    boolean shrinkTo(int members) {
        boolean allowed = 2 * lost().size() < members;
        fewestMembers = allowed ? Math.min(fewestMembers, members) : fewestMembers;
        return allowed;
    }

    void markDeclaredLost(Machine machine) {
        machine.markBehind();
        if (machine.boot() != null) {
            writtenOff.add(machine.boot());
        }
    }

    void markRemoved(Machine machine) {
        removing.add(machine.node);
    }

    void markSpared(Machine machine) {
        removing.remove(machine.node);
    }

    boolean isRemoved(Machine machine) {
        return removing.contains(machine.node);
    }

    private Set<Integer> lost() {
        Topology topology = world.history.directory().topology();
        Set<Integer> lost = new TreeSet<>();
        for (Machine machine : world.machines()) {
            review(machine);
            boolean gone = topology.node(machine.node).removed() && topology.hostedShards(machine.node).isEmpty();
            if (gone) {
                leftOut.remove(machine);
            } else if (!machine.isIntact() || isRemoved(machine)) {
                lost.add(machine.node);
            }
        }
        return lost;
    }

    /** A machine is whole again once it has recovered, on disk, every shard that it has a part in. */
    void review(Machine machine) {
        machine.reviewRot();
        Boot boot = machine.boot();
        Directory directory = world.history.directory();
        if ((!machine.isIntact() || leftOut.contains(machine)) && boot != null && !writtenOff.contains(boot)
                && boot.store().isIdle()
                && world.machines().stream().filter(other -> other.node == machine.node).count() == 1
                && boot.engine().directory().version() == directory.version()
                && directory.hostedShards(machine.node).stream().map(boot.engine()::replica)
                        .allMatch(replica -> replica != null
                                && replica.incarnation().recoveryStatus() == RecoveryStatus.RECOVERED)) {
            machine.markCaughtUp();
            leftOut.remove(machine);
        }
    }
}
