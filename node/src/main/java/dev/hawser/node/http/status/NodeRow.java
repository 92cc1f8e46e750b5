package dev.hawser.node.http.status;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.NodeStatus;
import dev.hawser.admin.ReplicaStatus;
import dev.hawser.admin.ShardStatus;
import dev.hawser.api.KeyRank;
import dev.hawser.directory.topology.NodeEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the page says of one node.
 *
 * @param lag committed entries that its replicas lack, in all; copies being made for a move do not count
 */
record NodeRow(int id, String zone, String state, @Nullable NodeStatus report, int replicas, int leads, long lag) {
    static final List<String> HEADS = List.of("Node", "Zone", "State", "Replicas", "Leads", "Entries behind",
            "Key epoch", "Directory version", "Rejected");

    static List<NodeRow> of(ClusterStatus status) {
        List<NodeRow> rows = new ArrayList<>();
        for (NodeEntry node : status.topology().members()) {
            NodeStatus report = status.reports().get(node.id());
            int replicas = 0;
            int leads = 0;
            long lag = 0;
            for (ReplicaStatus replica : report == null ? List.<ReplicaStatus>of() : report.replicas()) {
                if (status.topology().hasShard(replica.shard())) {
                    replicas++;
                    ShardStatus shard = status.shard(replica.shard());
                    leads += shard.leader() == node.id() ? 1 : 0;
                    lag += shard.members().contains(node.id()) ? Math.max(0, shard.commit() - replica.commit()) : 0;
                }
            }
            rows.add(new NodeRow(node.id(), node.spec().zone(), status.state(node.id()), report, replicas, leads, lag));
        }
        return rows;
    }

    boolean up() {
        return state.equals("up");
    }

    String style() {
        return up() ? "up" : report == null ? "down" : "changing";
    }

    String stateInWords() {
        return state.replace('_', ' ');
    }

    List<Object> cells() {
        return report == null
                ? List.of(String.valueOf(id), zone, stateInWords(), "-", "-", "-", "-", "-", "-")
                : List.of(String.valueOf(id), zone, stateInWords(), replicas, leads, lag,
                        KeyRank.epoch(report.keyRank()),
                        report.directoryVersion(),
                        NodeStatus.withoutRoutine(report.rejected()).values().stream().mapToLong(Long::longValue)
                                .sum());
    }
}
