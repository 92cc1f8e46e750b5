package dev.hawser.cli.cluster;

import dev.hawser.cli.support.HawserCommand;
import dev.hawser.node.keys.NodeRemovedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Start nodes of a local cluster again, without waiting for them to catch up.")
public final class ClusterStartCommand extends HawserCommand {
    @Option(names = "--dir", paramLabel = "D", required = true, description = "The cluster's folder.")
    Path dir = Path.of("");

    @Parameters(paramLabel = "N", arity = "1..*", description = "A node's id.")
    List<Integer> ids = new ArrayList<>();

    @Override
    protected void run() throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.open(dir);
        for (int id : ids) {
            if (cluster.isRemoved(id)) {
                throw new NodeRemovedException(id);
            }
        }
        List<Integer> running = cluster.running();
        cluster.start(ids, terminal()::progress);
        print(Map.of("started", ids.stream().filter(id -> !running.contains(id)).toList()),
                ids.stream()
                        .map(id -> "Node " + id + (running.contains(id) ? " was already running." : " has started."))
                        .collect(Collectors.joining("\n")));
    }
}
