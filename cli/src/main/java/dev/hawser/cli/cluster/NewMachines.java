package dev.hawser.cli.cluster;

import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.directory.topology.NodeSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a restored cluster goes: this machine, as with {@code cluster up}, or others, as with {@code cluster init}. */
public final class NewMachines {
    @Option(names = "--dir", paramLabel = "D", description = "A new folder, for a cluster on this machine. It is also started.")
    private @Nullable Path dir;

    @Option(names = "--nodes", paramLabel = "N", description = "With --dir: how many nodes (default: as many as before).")
    private @Nullable Integer nodes;

    @Option(names = "--base-port", paramLabel = "P", description = "With --dir: the first of three ports for each node (default: 7400, or others if those are busy).")
    private @Nullable Integer basePort;

    @Option(names = "--nodes-per-process", paramLabel = "N", description = "With --dir: nodes that share one JVM (default: 1).")
    private @Nullable Integer nodesPerProcess;

    @Option(names = "--inventory", paramLabel = "FILE", description = "The new machines, as for `cluster init`.")
    private @Nullable Path inventory;

    @Option(names = "--out", paramLabel = "DIR", description = "With --inventory: where to write the bundles.")
    private @Nullable Path out;

    @Option(names = "--listen", paramLabel = "HOST", description = "With --inventory: listen on this address instead of each machine's own host.")
    private @Nullable String listen;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A line for every node's configuration. The archive does not keep the old ones.")
    private Map<String, String> settings = new HashMap<>();

    /** Refuses what it can before the archive is read, which may take hours. */
    public void check() throws IOException {
        boolean fits = isLocal()
                ? inventory == null && out == null && listen == null
                : inventory != null && out != null && nodes == null && basePort == null && nodesPerProcess == null;
        if (!fits) {
            throw CliException.usage("give either --dir D for a cluster on this machine, or --inventory FILE --out DIR,"
                    + " each with its own options");
        }
        HawserCommand.requireRange("--nodes-per-process", packing(), 1, 1000);
        FoundingOptions.requireEmpty(folder());
        machines(1);
    }

    public boolean isLocal() {
        return dir != null;
    }

    public Path folder() {
        return Objects.requireNonNull(isLocal() ? dir : out);
    }

    /** Numbered from 1. {@code before} is how many nodes the old cluster had. */
    public List<NodeSpec> machines(int before) throws IOException {
        if (inventory != null) {
            return Inventory.read(inventory);
        }
        int count = HawserCommand.requireRange("--nodes", Objects.requireNonNullElse(nodes, before), 1, 10_000);
        ClusterSpec spec = ClusterSpec.of(count, 1, Ports.chooseBase(basePort, count));
        return IntStream.rangeClosed(1, count).mapToObj(spec::listening).toList();
    }

    public Map<String, String> settingsOf(NodeSpec machine, int machines) {
        Map<String, String> lines = new HashMap<>(
                isLocal()
                        ? NodeJvm.onThisMachine(machines, packing()).settings()
                        : Inventory.listening(machine, listen));
        settings.forEach(isLocal() ? lines::put : lines::putIfAbsent);
        return lines;
    }

    private int packing() {
        return Objects.requireNonNullElse(nodesPerProcess, 1);
    }

    /** Takes the files away again if writing them fails. */
    public <T> T write(FoundingOptions.Founding<T> writing) throws IOException {
        return FoundingOptions.inEmptyFolder(folder(), writing);
    }

    /** Starts a local cluster, and returns once every shard takes writes. */
    public LocalCluster start(Consumer<String> progress) throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.adopt(folder(), packing());
        cluster.up(progress);
        return cluster;
    }
}
