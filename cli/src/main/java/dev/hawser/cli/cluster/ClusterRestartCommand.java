package dev.hawser.cli.cluster;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Names;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.cli.support.Terminal;
import dev.hawser.client.HawserClient;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = "Restart a local cluster's running nodes zone by zone, each zone only when it is safe to stop.")
public final class ClusterRestartCommand extends HawserCommand {
    @Option(names = "--dir", paramLabel = "D", required = true, description = "The cluster's folder.")
    Path dir = Path.of("");

    @Option(names = "--zone", paramLabel = "Z", description = "Only this zone. It may be repeated.")
    List<String> zones = new ArrayList<>();

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "How long to wait for a zone to be safe to stop, or to catch up (default: 120).")
    int timeout = 120;

    @Override
    protected void run() throws IOException, InterruptedException {
        Duration limit = Duration.ofSeconds(requireRange("--timeout", timeout, 1, 86_400));
        LocalCluster cluster = LocalCluster.open(dir);
        List<Integer> running = cluster.running();
        if (running.isEmpty()) {
            throw CliException.failed("no node is running; 'hawser cluster up --dir " + dir + "' starts them");
        }
        try (HawserClient client = cluster.connect()) {
            Map<String, List<Integer>> byZone = byZone(new AdminClient(client).directory().join().topology(), running);
            for (var zone : byZone.entrySet()) {
                String name = Terminal.printable(zone.getKey());
                List<Integer> nodes = zone.getValue();
                Set<Integer> stopping = cluster.folder.withProcessMates(nodes);
                Readiness.await(client, limit, terminal()::progress, status -> unsafe(status, name, stopping));
                terminal().progress("restarting " + name);
                cluster.stop(stopping);
                cluster.start(stopping, terminal()::progress);
                Readiness.await(client, limit, terminal()::progress, status -> Readiness.behind(status, stopping));
                say("Restarted " + name + ": " + Names.nodes(nodes) + ".");
            }
            if (json()) {
                print(Map.of("restarted", byZone), "");
            }
        }
    }

    private Map<String, List<Integer>> byZone(Topology topology, List<Integer> running) {
        Map<String, List<Integer>> byZone = topology.members().stream().filter(node -> running.contains(node.id()))
                .collect(Collectors.groupingBy(node -> node.spec().zone(), TreeMap::new,
                        Collectors.mapping(NodeEntry::id, Collectors.toList())));
        for (String zone : zones) {
            if (!byZone.containsKey(zone)) {
                throw CliException.failed("no node runs in " + zone + "; the zones are " + byZone.keySet());
            }
        }
        byZone.keySet().removeIf(zone -> !zones.isEmpty() && !zones.contains(zone));
        return byZone;
    }

    private static @Nullable String unsafe(ClusterStatus status, String zone, Set<Integer> nodes) {
        int needing = status.shardsNeeding(nodes).size();
        return needing == 0
                ? null
                : "waiting to stop " + zone + ": without it, " + needing + " shards would have no majority";
    }
}
