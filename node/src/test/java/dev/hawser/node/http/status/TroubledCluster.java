package dev.hawser.node.http.status;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.DirectoryView;
import dev.hawser.admin.NodeHistories;
import dev.hawser.admin.NodeStatus;
import dev.hawser.admin.NodeTraffic;
import dev.hawser.admin.NodeVersion;
import dev.hawser.admin.PositionLag;
import dev.hawser.admin.ReplicaStatus;
import dev.hawser.api.KeyRank;
import dev.hawser.directory.placement.KeptLogs;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.Placement;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.RecoveryStatus;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The status of 600 nodes with something wrong in every panel, and markup wherever a name or a message can hold it. */
final class TroubledCluster {
    static final String MARKUP = "\"><img src=x id=injected>";

    private TroubledCluster() {}

    static ClusterStatus status() {
        List<String> zones = List.of("eu-west-1a", "eu-west-1b", "東京", "القاهرة", MARKUP);
        List<NodeSpec> specs = IntStream.rangeClosed(1, 600).mapToObj(id -> new NodeSpec(id, zones.get((id - 1) / 120),
                "n" + id + ":1", "n" + id + ":2", "n" + id + ":3")).toList();
        Topology founded = Genesis.create(specs, 4096,
                AuthorityKey.first(SigningKey.generate(new SecureRandom()).publicKey(), new byte[1]), Id128.ZERO)
                .topology();
        List<Placement> placements = new ArrayList<>(founded.placements());
        for (int i = 1; i <= 300; i++) {
            placements.set(i, moving(placements.get(i)));
        }
        Topology topology = new Topology(founded.replicas(), founded.setsPerNode(), founded.nodes(),
                founded.authorities(),
                founded.authorityFloor(), placements);
        Map<Integer, NodeStatus> reports = new HashMap<>();
        Map<Integer, String> silent = new HashMap<>();
        for (NodeSpec spec : specs) {
            if (isDown(spec.id())) {
                silent.put(spec.id(), "connection refused");
            } else {
                reports.put(spec.id(), report(topology, spec.id()));
            }
        }
        return new ClusterStatus(new DirectoryView(1234, 40_000, topology), reports, silent);
    }

    private static boolean isDown(int node) {
        return node == 17 || (node >= 130 && node < 145);
    }

    private static Placement moving(Placement placement) {
        List<Integer> target = new ArrayList<>(placement.current());
        target.set(4, target.get(4) + (target.get(4) % 2 == 0 ? -1 : 1));
        return new Placement(List.of(placement.generations().getFirst(), new Placement.Generation(target, 9)), 0);
    }

    private static NodeStatus report(Topology topology, int node) {
        boolean behind = node % 97 == 0;
        List<ReplicaStatus> replicas = topology.hostedShards(node).stream().map(shard -> {
            List<Integer> members = topology.placement(shard).current();
            int leader = members.stream().filter(member -> !isDown(member)).findFirst().orElseThrow();
            long commit = !members.contains(node) ? 1000L * shard : behind ? 500_000L - 100L * node : 500_000;
            return new ReplicaStatus(shard, leader, 3, behind ? RecoveryStatus.UNVERIFIED : RecoveryStatus.RECOVERED,
                    leader == node,
                    Configuration.founding(members), commit, commit);
        }).toList();
        Map<String, Long> reasons = node % 40 == 0 ? Map.of("bad_signature", 1000L * node, "stale_term", 3L) : Map.of();
        return new NodeStatus(node, 1, KeyRank.of(0, node > 420 ? 1 : 2), 1234, node, 0, 0, false,
                topology.shardPeers(node).stream().filter(TroubledCluster::isDown).toList(), reasons,
                reasons.isEmpty() ? Map.of() : Map.of(node / 80 + 1, reasons),
                node == 5 ? List.of("`" + MARKUP + "` " + "x".repeat(400)) : List.of(), replicas,
                new NodeVersion("dev", 1, 1), false, null, 0, null, false, List.of(),
                new NodeTraffic(30_000, new NodeTraffic.Work(12_000, 5000, node == 77 ? 250_000 : 25_000),
                        new NodeTraffic.Work(9000, 250, 2500), new NodeTraffic.Work(6000, 500, 1000),
                        node == 77 ? 45 : 0),
                NodeHistories.NONE, List.of(new PositionLag("tenant-" + node % 3, 40L * (node % 3), true)),
                KeptLogs.NONE,
                List.of(), false, false);
    }
}
