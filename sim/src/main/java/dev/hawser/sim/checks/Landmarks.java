package dev.hawser.sim.checks;

import static dev.hawser.protocol.Shards.DIRECTORY;

import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.NodeState;
import dev.hawser.directory.topology.Topology;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Watcher;
import dev.hawser.sim.world.World;
import dev.hawser.storage.Store;
import java.util.HashMap;
import java.util.Map;

/** Notes the rare paths that no other check has reason to look at. */
final class Landmarks implements Watcher {
    private final World world;
    private final Map<Boot, Store.Health> healths = new HashMap<>();
    private Topology topology;

    Landmarks(World world) {
        this.world = world;
        topology = world.history.directory().topology();
    }

    @Override
    public void made(History.Fact fact) {
        Configuration configuration = fact.configuration;
        Configuration before = fact.before == null ? configuration : fact.before.configuration;
        if (configuration.generation() > before.generation()) {
            world.reach(fact.entry.shard() == DIRECTORY ? Landmark.DIRECTORY_MOVED : Landmark.MOVE_FINISHED,
                    fact.maker);
        } else if (configuration.joint() && !before.joint()) {
            world.reach(Landmark.JOINT_ROSTER, fact.maker);
        } else if (configuration.target() > before.target()) {
            world.reach(Landmark.LEARNERS, fact.maker);
        }
    }

    @Override
    public void sent(Boot from, int to, Message message) {
        if ((message instanceof Message.SealedResign sealed
                ? sealed.resign()
                : message) instanceof Message.Resign resign && resign.successor() == to) {
            world.reach(Landmark.HAND_OVER, from);
        } else if (message instanceof Message.CheckpointMessage) {
            world.reach(Landmark.CHECKPOINT_SENT, from);
        } else if (message instanceof Message.StandAside) {
            world.reach(Landmark.STOOD_ASIDE, from);
        }
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // A topology is replaced when it changes.
    public void stepped(Boot boot) {
        Store.Health health = boot.store().health();
        if (health != Store.Health.OK && healths.put(boot, health) != health) {
            world.reach(health == Store.Health.FULL ? Landmark.DISK_FULL : Landmark.STORE_FAILED, boot);
        }
        Topology now = world.history.directory().topology();
        if (now != topology) {
            compare(topology, now, boot);
            topology = now;
        }
    }

    private void compare(Topology before, Topology now, Boot boot) {
        if (now.authorityFloor() > before.authorityFloor()) {
            world.reach(Landmark.AUTHORITY_RETIRED, boot);
        }
        for (NodeEntry was : before.nodes()) {
            NodeState state = now.node(was.id()).state();
            if (state != was.state() && (state == NodeState.REMOVED || state == NodeState.ABSENT)) {
                world.reach(state == NodeState.REMOVED ? Landmark.NODE_REMOVED : Landmark.NODE_REPLACED, boot);
            }
        }
    }
}
