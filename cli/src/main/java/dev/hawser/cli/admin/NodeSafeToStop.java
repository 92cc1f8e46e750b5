package dev.hawser.cli.admin;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Names;
import dev.hawser.admin.Sparing;
import dev.hawser.cli.support.CliException;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code node safe-to-stop}. */
@Command(description = "Check that every shard keeps a recovered majority without some nodes, or a zone. Exits with 1 if not.")
public final class NodeSafeToStop extends AdminCommand {
    record Verdict(boolean safe, Set<Integer> nodes, List<Integer> shardsAtRisk) {}

    @Parameters(paramLabel = "N", description = "The nodes.")
    private List<Integer> nodes = new ArrayList<>();

    @Option(names = "--zone", paramLabel = "ZONE", description = "Every node of this zone.")
    private @Nullable String zone;

    @Override
    protected void checkUsage() {
        requireUsage(!nodes.isEmpty() || zone != null, "name nodes, or give --zone");
    }

    @Override
    protected void run(Admin admin) throws InterruptedException {
        Topology topology = admin.directory().topology();
        Set<Integer> stopping = topology.members().stream().filter(node -> node.spec().zone().equals(zone))
                .map(NodeEntry::id).collect(Collectors.toCollection(TreeSet::new));
        if (zone != null && stopping.isEmpty()) {
            throw CliException.failed("no node is in zone " + zone + "; `hawser status --nodes` shows the zones");
        }
        nodes.forEach(node -> stopping.add(member(topology, node).id()));
        ClusterStatus status = Judgement.lookPastLag(admin::status, look -> Sparing.ofStop(look, stopping));
        Sparing sparing = Sparing.ofStop(status, stopping);
        List<Integer> needing = sparing.shardsAtRisk();
        print(new Verdict(needing.isEmpty(), stopping, needing), needing.isEmpty()
                ? "It is safe to stop " + Names.nodes(stopping) + "."
                : "Not safe: " + sparing.describe() + ".");
        for (int node : stopping) {
            if (!status.lastCopies(node).isEmpty()) {
                terminal().note("hawser: " + NodeDrain.lastCopies(status, node)
                        + ". Drain it before you empty its data folder.");
            }
        }
        if (!needing.isEmpty()) {
            exitFailed();
        }
    }
}
