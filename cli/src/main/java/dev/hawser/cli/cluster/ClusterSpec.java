package dev.hawser.cli.cluster;

import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.NodeSpec;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * The shape of a new local cluster.
 *
 * @param settings lines for every node's configuration, such as {@code repair-grace}
 * @param advertise turns the addresses that a node listens on into those that others dial, such as a proxy's
 */
public record ClusterSpec(int nodes, int shards, int basePort, int zones, int replicas, int setsPerNode,
        int nodesPerProcess, Map<String, String> settings, UnaryOperator<NodeSpec> advertise) {
    static final int DEFAULT_ZONES = 5;

    /** One process a node, in five zones. It takes {@link Ports#PER_NODE} ports a node, from {@code basePort} on. */
    public static ClusterSpec of(int nodes, int shards, int basePort) {
        return new ClusterSpec(nodes, shards, basePort, DEFAULT_ZONES, Genesis.DEFAULT_REPLICAS,
                Genesis.DEFAULT_SETS_PER_NODE, 1, Map.of(), UnaryOperator.identity());
    }

    public ClusterSpec withSettings(Map<String, String> lines) {
        return new ClusterSpec(nodes, shards, basePort, zones, replicas, setsPerNode, nodesPerProcess, lines,
                advertise);
    }

    public ClusterSpec withReplicas(int count) {
        return new ClusterSpec(nodes, shards, basePort, zones, count, setsPerNode, nodesPerProcess, settings,
                advertise);
    }

    public ClusterSpec withSetsPerNode(int sets) {
        return new ClusterSpec(nodes, shards, basePort, zones, replicas, sets, nodesPerProcess, settings, advertise);
    }

    public ClusterSpec withAdvertised(UnaryOperator<NodeSpec> addresses) {
        return new ClusterSpec(nodes, shards, basePort, zones, replicas, setsPerNode, nodesPerProcess, settings,
                addresses);
    }

    /** Where a node listens. */
    public NodeSpec listening(int id) {
        return Ports.node(id, "zone-" + ((id - 1) % zones + 1), "127.0.0.1", basePort + (id - 1) * Ports.PER_NODE);
    }

    Map<String, String> settingsOf(int id) {
        NodeSpec own = listening(id);
        Map<String, String> lines = new HashMap<>(settings);
        lines.putAll(Map.of("listen-peer", own.peer(), "listen-client", own.client(), "listen-http", own.http()));
        return lines;
    }
}
