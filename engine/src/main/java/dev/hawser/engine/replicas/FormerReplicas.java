package dev.hawser.engine.replicas;

import dev.hawser.consensus.LogResets;
import dev.hawser.consensus.Replica;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.liveness.Heartbeat;
import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.RecoveryStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of shards that have moved away while this node was not looking. If disks were put back, the new members may
 * have nothing, and this may be the last copy. So each is kept, and takes part in nothing, until one of them is heard to lead.
 */
public final class FormerReplicas {
    private final Loop loop;
    private final FailureDetector failureDetector;
    private final Map<Integer, HostedShard> kept = new TreeMap<>();

    FormerReplicas(Loop loop, FailureDetector failureDetector) {
        this.loop = loop;
        this.failureDetector = failureDetector;
    }

    /** Returns false for one that can go now. The directory needs none, since every node has its entries. */
    boolean keep(HostedShard shard) {
        Replica replica = shard.replica;
        boolean sawTheMove = replica.incarnation().recoveryStatus() == RecoveryStatus.RECOVERED
                && replica.log().configuration().electorate().next() >= loop.directory.settledGeneration(shard.id);
        if (sawTheMove || shard.id == Shards.DIRECTORY || replica.log().last().index() == 0 || hasLeader(shard)) {
            return false;
        }
        if (replica.leads()) {
            LogResets.resign(replica);
        }
        shard.changed();
        kept.put(shard.id, shard);
        return true;
    }

    @Nullable
    HostedShard take(int id) {
        return kept.remove(id);
    }

    /** Takes out those that are no longer needed. */
    List<HostedShard> takeSpare() {
        List<HostedShard> spare = kept.values().stream().filter(this::hasLeader).toList();
        spare.forEach(shard -> kept.remove(shard.id));
        return spare;
    }

    /** Whether one of the members that the directory names is heard to lead. */
    public boolean hasLeader(HostedShard shard) {
        return members(shard).stream().map(failureDetector::of).anyMatch(heartbeat -> leads(heartbeat, shard.id));
    }

    private boolean leads(@Nullable Heartbeat heartbeat, int id) {
        return heartbeat != null && heartbeat.led().get(Shards.ordinal(id))
                && heartbeat.directoryVersion() >= loop.directory.changedAt(id);
    }

    private List<Integer> members(HostedShard shard) {
        return loop.directory.topology().placement(shard.id).current();
    }

    public List<HostedShard> all() {
        return List.copyOf(kept.values());
    }

    /** The nodes that must be heard for this, and for replicas whose move the directory lacks, with their peer addresses. */
    Map<Integer, String> peers(List<HostedShard> hosted) {
        Map<Integer, String> peers = new TreeMap<>();
        Stream.concat(kept.values().stream(),
                hosted.stream().filter(shard -> !loop.directory.hosts(shard.id, loop.self())))
                .flatMap(shard -> members(shard).stream()).map(loop.directory.topology()::node)
                .filter(node -> !node.removed()).map(NodeEntry::spec)
                .forEach(node -> peers.put(node.id(), node.peer()));
        return peers;
    }
}
