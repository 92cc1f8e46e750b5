package dev.hawser.cli.cluster;

import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.node.Node;
import dev.hawser.transport.Addresses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Create or restart a cluster on this machine. Returns once every shard takes writes.")
public final class ClusterUpCommand extends HawserCommand {
    private static final int DEFAULT_NODES = 5;
    private static final int DEFAULT_SHARDS = 64;

    @Option(names = "--dir", paramLabel = "D", required = true, description = "The cluster's folder.")
    Path dir = Path.of("");

    @Option(names = "--nodes", paramLabel = "N", description = "How many nodes (default: 5).")
    @Nullable
    Integer nodes;

    @Option(names = "--shards", paramLabel = "N", description = "How many shards, fixed for good (default: 64).")
    @Nullable
    Integer shards;

    @Option(names = "--base-port", paramLabel = "P", description = "The first of three ports for each node (default: 7400, or others if those are busy).")
    @Nullable
    Integer basePort;

    @Option(names = "--nodes-per-process", paramLabel = "N", description = "Nodes that share one JVM (default: 1).")
    @Nullable
    Integer nodesPerProcess;

    @Option(names = "--zones", paramLabel = "N", description = "How many zones to deal the nodes into (default: 5).")
    int zones = ClusterSpec.DEFAULT_ZONES;

    @Mixin
    FoundingOptions founding = new FoundingOptions();

    @Override
    protected void run() throws IOException, InterruptedException {
        long start = System.nanoTime();
        LocalCluster cluster = LocalCluster.existsIn(dir) ? reopen() : create();
        List<Integer> stopped = new ArrayList<>(cluster.ids());
        stopped.removeAll(cluster.running());
        try {
            cluster.start(stopped, terminal()::progress);
        } catch (CliException e) {
            cluster.stop(stopped);
            throw e;
        }
        cluster.up(terminal()::progress);

        Map<String, Object> result = cluster.folder.index();
        int shardCount = cluster.genesis().shardCount();
        result.putAll(Map.of("shards", shardCount, "profile", cluster.adminProfile().toString()));
        List<Integer> up = cluster.running();
        print(result, String.format(Locale.ROOT, """
                %d nodes and %d shards are up (%.1f s). Node %d serves %s. To use them:
                  export HAWSER_PROFILE=%s""", up.size(), shardCount, (System.nanoTime() - start) / 1e9,
                up.getFirst(), cluster.node(up.getFirst()).http(), Terminal.shellWord(cluster.adminProfile())));
    }

    private LocalCluster create() throws IOException {
        int count = requireRange("--nodes", Objects.requireNonNullElse(nodes, DEFAULT_NODES), 1, 10_000);
        int shardCount = requireRange("--shards", Objects.requireNonNullElse(shards, DEFAULT_SHARDS), 1,
                Genesis.MAX_SHARDS);
        founding.check();
        NodeJvm.onThisMachine(count, packing()).settings().forEach(founding.settings::putIfAbsent);
        ClusterSpec spec = new ClusterSpec(count, shardCount, Ports.chooseBase(basePort, count),
                requireRange("--zones", zones, 1, 10_000), founding.replicas, founding.setsPerNode, packing(),
                founding.settings, UnaryOperator.identity());
        terminal().progress("generating keys");
        return FoundingOptions.inEmptyFolder(dir, () -> {
            LocalCluster cluster = LocalCluster.create(dir, spec, founding.archive());
            founding.prepareArchive(dir, cluster.genesis());
            return cluster;
        });
    }

    private LocalCluster reopen() throws IOException {
        LocalCluster cluster = LocalCluster.open(dir);
        Genesis genesis = cluster.genesis();
        if (nodes != null && nodes != genesis.nodes().size()) {
            requireSame("--nodes", nodes, cluster.nodes().size());
        }
        requireSame("--shards", shards, genesis.shardCount());
        requireSame("--base-port", basePort, Addresses.parse(cluster.nodes().getFirst().peer()).getPort());
        if (!founding.settings.isEmpty()) {
            terminal().note("hawser: --set applies only to a new cluster; to change this one, edit each node.conf");
        }
        if (founding.archive() != null) {
            terminal().note("hawser: --archive applies only to a new cluster; this one keeps what it has, which"
                    + " `hawser archive set` changes");
        }
        if (nodesPerProcess != null) {
            cluster.folder.setNodesPerProcess(packing());
        }
        return cluster;
    }

    private void requireSame(String flag, @Nullable Integer asked, int actual) {
        if (asked != null && asked != actual) {
            throw CliException.failed(dir + " holds a cluster with " + flag + " " + actual + ", not " + asked
                    + "; leave the flag out to restart it, or choose another --dir");
        }
    }

    private int packing() {
        return requireRange("--nodes-per-process", Objects.requireNonNullElse(nodesPerProcess, 1), 1, 1000);
    }

}
