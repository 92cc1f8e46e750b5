package dev.hawser.cli.cluster;

import dev.hawser.admin.pki.AuthorityFile;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.Topology;
import dev.hawser.node.config.ClusterFounder;
import dev.hawser.node.config.NodeConfig;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.transport.Addresses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Prepare a cluster for real machines: one bundle for each node, holding only its own secrets.", footer = {
        "", "An inventory is CSV with one row for each machine. Only host and zone are required:",
        "  host,zone,nodes,port", "  10.0.1.7,eu-a,2,7400",
        "Each node takes three ports in a row, from the machine's port on: peer, client and HTTPS."})
public final class ClusterInitCommand extends HawserCommand {
    public record Placed(int id, String host, String zone, String peer, String client, String http, String bundle) {}

    record Result(String cluster, int shards, String profile, List<Placed> nodes) {}

    @Option(names = "--inventory", paramLabel = "FILE", required = true, description = "The machines.")
    Path inventory = Path.of("");

    @Option(names = "--out", paramLabel = "DIR", required = true, description = "Where to write the bundles.")
    Path out = Path.of("");

    @Option(names = "--shards", paramLabel = "N", description = "How many shards, fixed for good (default: 64, or about 8 a node if that is more).")
    @Nullable
    Integer shards;

    @Option(names = "--listen", paramLabel = "HOST", description = "Listen on this address, such as 0.0.0.0, instead of each machine's own host.")
    @Nullable
    String listen;

    @Mixin
    FoundingOptions founding = new FoundingOptions();

    @Override
    protected void run() throws IOException {
        founding.check();
        List<NodeSpec> nodes = Inventory.read(inventory);
        int shardCount = requireRange("--shards", Objects.requireNonNullElse(shards,
                Math.clamp(Integer.highestOneBit(nodes.size() * 12), 64, Genesis.MAX_SHARDS)), 1, Genesis.MAX_SHARDS);
        terminal().progress("generating keys for " + nodes.size() + " nodes");
        ArchiveLocation archive = founding.archive();
        Genesis genesis = FoundingOptions.inEmptyFolder(out, () -> {
            Genesis founded = ClusterFounder
                    .found(out, nodes, shardCount, founding.replicas, founding.setsPerNode, this::settingsOf, archive)
                    .genesis();
            founding.prepareArchive(out, founded);
            return founded;
        });
        warnOfZones(genesis);

        List<Placed> placed = placed(nodes, out);
        Path profile = ClusterFounder.adminProfile(out);
        print(new Result(genesis.cluster().toString(), shardCount, profile.toString(), placed), instructions(placed)
                + (archive == null ? "" : founding.stores.reminder(archive)) + "Back up "
                + AuthorityFile.beside(profile)
                + " and lock it away: whoever has it owns the cluster. " + profile + " reads every tenant.");
    }

    public static List<Placed> placed(List<NodeSpec> nodes, Path out) {
        return nodes.stream().map(node -> new Placed(node.id(), Addresses.parse(node.peer()).getHostString(),
                node.zone(), node.peer(), node.client(), "https://" + node.http(),
                ClusterFounder.bundleFolder(out, node.id()).toString())).toList();
    }

    public static String instructions(List<Placed> placed) {
        return placed.stream()
                .map(node -> node.bundle() + " -> " + node.peer() + " (" + Terminal.printable(node.zone()) + ")\n")
                .collect(Collectors.joining())
                + "Move each bundle to its machine, keeping no copy, and start it with:\n"
                + "  hawser node run --config node-N/" + NodeConfig.FILE_NAME + "\n";
    }

    private Map<String, String> settingsOf(NodeSpec node) {
        Map<String, String> lines = new HashMap<>(founding.settings);
        lines.putAll(Inventory.listening(node, listen));
        return lines;
    }

    private void warnOfZones(Genesis genesis) {
        Topology topology = genesis.topology();
        boolean fragile = topology.shards().mapToObj(genesis::voters).anyMatch(voters -> voters.stream()
                .collect(Collectors.groupingBy(id -> topology.node(id).spec().zone(), Collectors.counting())).values()
                .stream().anyMatch(inZone -> voters.size() - inZone < Shards.majority(voters.size())));
        if (fragile) {
            terminal().note("hawser: warning: the loss of one zone would stop some shards;"
                    + " three or more zones of about equal size prevent that");
        }
    }
}
