package dev.hawser.sim.checks;

import static dev.hawser.sim.world.Scheduler.MILLI;

import dev.hawser.api.Lease;
import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.StaleMajorities;
import dev.hawser.directory.topology.Topology;
import dev.hawser.peer.gate.Peer;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Watcher;
import dev.hawser.sim.world.World;
import dev.hawser.transport.Identity;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Knows which retirements have completed, as the operator's commands do: {@link StaleMajorities} waits for nobody,
 * and the leases that were given before that have run out. A seat that is lost counts as a key that is retired.
 */
public final class Expiries implements Watcher {
    private record Change(long version, Topology topology, Set<Integer> retired) {}

    private final World world;
    private final IntPredicate mayLie;
    /** The highest directory version that each machine has ever had on its disk. It may have lost it since. */
    private final Map<Machine, Long> heard = new HashMap<>();
    private final ArrayDeque<Change> spreading = new ArrayDeque<>();
    private Topology newest;
    private Topology spread;
    private Topology completed;

    public Expiries(World world, IntPredicate mayLie) {
        this.world = world;
        this.mayLie = mayLie;
        newest = world.history.directory().topology();
        spread = newest;
        completed = newest;
        world.watch(this);
    }

    public boolean isKeyExpired(Identity node) {
        return completed.hasNode(node.node()) && node.rank() < completed.node(node.node()).keyFloor();
    }

    /** Whether the key's retirement waits for nothing but clients' leases, so that it can mislead no node. */
    public boolean hasSpread(Peer key) {
        return spread.hasNode(key.node()) && key.keyRank() < spread.node(key.node()).keyFloor();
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
            spreading.add(new Change(directory.version(), directory.topology(), retired(newest, directory.topology())));
            newest = directory.topology();
        }
        long version = boot.engine().directory().version();
        if (version > heard.getOrDefault(boot.machine, 0L) && boot.store().isIdle()) {
            heard.put(boot.machine, version);
            while (!spreading.isEmpty() && waitsForNobody(spreading.element())) {
                Topology next = spreading.remove().topology;
                spread = next;
                world.scheduler.after(Lease.OUTLAST_MILLIS * MILLI, () -> complete(next));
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

    /** The nodes that have lost a key or a seat. */
    private static Set<Integer> retired(Topology before, Topology after) {
        Set<Integer> retired = new TreeSet<>();
        before.nodes().stream().filter(was -> after.node(was.id()).keyFloor() > was.keyFloor())
                .forEach(was -> retired.add(was.id()));
        after.shards().forEach(shard -> after.placement(shard).generations().stream()
                .limit(after.placement(shard).settled()).skip(before.placement(shard).settled())
                .forEach(ended -> retired.addAll(ended.voters())));
        return retired;
    }

    private boolean waitsForNobody(Change change) {
        Set<Integer> audience = StaleMajorities.audience(newest);
        Set<Integer> unheard = world.machines().stream()
                .filter(machine -> audience.contains(machine.node) && heard.getOrDefault(machine, 0L) < change.version)
                // The order that leaves a node no key does not wait for it.
                .filter(machine -> !change.retired.contains(machine.node)
                        || machine.signer().keyCertificate().rank() >= change.topology.node(machine.node).keyFloor())
                .map(machine -> machine.node).collect(Collectors.toSet());
        return StaleMajorities.believingKeys(change.topology, change.retired)
                .withLiars(audience.stream().filter(mayLie::test).toList()).among(unheard).isEmpty();
    }
}
