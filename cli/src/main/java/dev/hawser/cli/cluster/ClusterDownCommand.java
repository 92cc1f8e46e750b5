package dev.hawser.cli.cluster;

import dev.hawser.cli.support.HawserCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = "Stop every node of a local cluster. Its data stays.")
public final class ClusterDownCommand extends HawserCommand {
    @Option(names = "--dir", paramLabel = "D", required = true, description = "The cluster's folder.")
    Path dir = Path.of("");

    @Override
    protected void run() throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.open(dir);
        List<Integer> running = cluster.running();
        terminal().progress("stopping " + running.size() + " nodes");
        cluster.stop(running);
        print(Map.of("stopped", running),
                running.isEmpty() ? "No node was running." : "Stopped " + running.size() + " nodes.");
    }
}
