package dev.hawser.cli;

import dev.hawser.cli.cluster.ClusterSpec;
import dev.hawser.cli.cluster.LocalCluster;
import dev.hawser.cli.cluster.LocalNode;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.cli.cluster.Readiness;
import dev.hawser.client.HawserClient;
import dev.hawser.node.Node;
import dev.hawser.node.NodeConfig;
import dev.hawser.node.NodeThreads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs three nodes and the common commands in one process, so that the launcher can record the classes they load. */
public final class Rehearsal {
    private static final int NODES = 3;

    private Rehearsal() {}

    public static void main(String[] args) throws IOException, InterruptedException {
        Path dir = Files.createTempDirectory("hawser-rehearsal-");
        List<Node> nodes = new ArrayList<>();
        try (NodeThreads threads = NodeThreads.shared(NODES)) {
            try {
                LocalCluster cluster = LocalCluster.create(dir, ClusterSpec.of(NODES, 2, Ports.freeBase(NODES))
                        .withSettings(Map.of("memory", "16MiB")));
                for (LocalNode node : cluster.nodes()) {
                    nodes.add(Node.start(NodeConfig.load(node.config()), threads));
                }
                try (HawserClient client = cluster.connect()) {
                    Readiness.awaitWritable(client, cluster.ids(), Duration.ofSeconds(30), _ -> {});
                }
                rehearse(new InProcess(cluster.adminProfile()), dir.resolve("receipt").toString());
            } finally {
                nodes.forEach(Node::close);
            }
        } finally {
            Folders.delete(dir);
        }
    }

    private static void rehearse(InProcess hawser, String receipt) throws IOException {
        hawser.run("", "node", "run", "--help");
        hawser.json("", "tenant", "create", "t");
        hawser.run("{\"n\": 1}", "append", "t", "s");
        String token = hawser.json("text", "append", "t", "s", "--id", "2", "--expect", "1").path("token").asText();
        hawser.run("", "read", "t", "s");
        hawser.json("", "read", "t", "s", "--token", token);
        hawser.run("", "status");
        hawser.json("", "status");
        hawser.run("", "receipt", "t", "s", "1", "--out", receipt);
        hawser.json("", "verify", receipt);
        // Otherwise a node would load and link all this on its event loop, at its first move or failover.
        hawser.run("", "shards", "move", "--count", "2");
    }
}
