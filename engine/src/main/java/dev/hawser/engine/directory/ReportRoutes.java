package dev.hawser.engine.directory;

import dev.hawser.directory.topology.Overlay;
import dev.hawser.directory.topology.Topology;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.Shards;
import java.util.List;
import java.util.Map;

/**
 * Chooses a report's next step towards the directory's leader. Heartbeats give the shortest way that works, but one
 * node that understates its distance draws the reports of all around it. So some also go by a map that no node can
 * bend.
 */
final class ReportRoutes {
    private static final int BY_MAP_ONE_IN = 3;
    /** So that a report which is repeated gets round a node on the map's shortest way. */
    private static final int DETOUR_ONE_IN = 4;

    private final Loop loop;
    private final ShardSet shards;
    private Map<Integer, Integer> distances = Map.of();
    private long mappedAtVersion = -1;

    ReportRoutes(Loop loop, ShardSet shards) {
        this.loop = loop;
        this.shards = shards;
    }

    boolean alsoByMap() {
        return loop.platform.random().nextInt(BY_MAP_ONE_IN) == 0;
    }

    /** Returns 0 if there is no way. */
    int nextByHeartbeats() {
        return shards.failureDetector.nearerToDirectory();
    }

    /**
     * Returns 0 if there is no way. The directory's members know their leader by its term's proof. A report's first
     * step is to any peer, because all of a node's shortest ways may pass through one neighbour.
     */
    int nextByMap(boolean firstStep) {
        HostedShard directory = shards.get(Shards.DIRECTORY);
        List<Integer> peers = shards.failureDetector.peers(_ -> true);
        if (directory != null && peers.contains(directory.replica.leader())) {
            return directory.replica.leader();
        }
        int own = distance(loop.self());
        List<Integer> nearer = peers.stream().filter(peer -> distance(peer) < own).toList();
        boolean detour = firstStep || nearer.isEmpty() || loop.platform.random().nextInt(DETOUR_ONE_IN) == 0;
        return anyOf(detour ? peers : nearer);
    }

    private int distance(int node) {
        if (mappedAtVersion != loop.directory.version()) {
            mappedAtVersion = loop.directory.version();
            Topology topology = loop.directory.topology();
            distances = Overlay.distances(topology, topology.placement(Shards.DIRECTORY).current());
        }
        return distances.getOrDefault(node, Integer.MAX_VALUE);
    }

    private int anyOf(List<Integer> nodes) {
        return nodes.isEmpty() ? 0 : nodes.get(loop.platform.random().nextInt(nodes.size()));
    }
}
