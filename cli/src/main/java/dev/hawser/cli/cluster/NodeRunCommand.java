package dev.hawser.cli.cluster;

import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.cli.support.Json;
import dev.hawser.cli.support.Terminal;
import dev.hawser.node.Supervisor;
import dev.hawser.node.config.NodeConfig;
import dev.hawser.node.keys.NodeRemovedException;
import dev.hawser.node.runtime.EagerClasses;
import dev.hawser.node.runtime.NodeThreads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = "Run a node in the foreground, until it is interrupted or terminated.")
public final class NodeRunCommand extends HawserCommand {
    @Option(names = "--config", paramLabel = "FILE", required = true, description = "The node.conf in the node's bundle. Repeat it to run several nodes in one process.")
    List<Path> files = new ArrayList<>();

    private final List<PidFile> pidFiles = new ArrayList<>();
    private final List<Supervisor> nodes = new ArrayList<>();

    @Override
    protected void run() throws IOException, InterruptedException {
        List<NodeConfig> configs = new ArrayList<>();
        for (Path file : files) {
            configs.add(NodeConfig.load(file, files.size()));
        }
        if (configs.stream().map(NodeConfig::pidFile).distinct().count() < configs.size()) {
            throw CliException.usage("the same node is named twice");
        }
        for (NodeConfig config : configs) {
            pidFiles.add(PidFile.claim(config.pidFile(), config.node()));
        }
        EagerClasses.initialise();
        NodeThreads threads = configs.size() == 1
                ? NodeThreads.forOneNode(configs.getFirst().networkThreads(), configs.getFirst().failureTimeout())
                : NodeThreads.shared(configs.size());
        var _ = threads.death().thenAccept(this::halt);
        // It runs after a signal and after a failure alike. The pid files stay locked until the process has gone.
        Runtime.getRuntime().addShutdownHook(new Thread(this::stopNodes));
        for (int i = 0; i < configs.size(); i++) {
            start(configs.get(i), threads);
            pidFiles.get(i).markListening();
        }
        awaitEnd();
    }

    /** An orderly stop would wait for the dead thread, and nodes bear a kill at any time. */
    private void halt(String cause) {
        try {
            terminal().note("hawser: one of the node's threads has died (" + cause + "), so it stops; start it again");
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    /** One node's end is the process's, except that a node's removal leaves the others running. */
    private void awaitEnd() {
        List<CompletableFuture<Void>> ends = nodes.stream().map(Supervisor::stopped).toList();
        CompletableFuture<Void> all = CompletableFuture.allOf(ends.toArray(CompletableFuture<?>[]::new));
        CompletableFuture.anyOf(ends.stream()
                .map(end -> end.exceptionallyCompose(why -> why.getCause() instanceof NodeRemovedException ? all : end))
                .toArray(CompletableFuture<?>[]::new)).join();
    }

    private synchronized void start(NodeConfig config, NodeThreads threads) throws IOException {
        nodes.add(new Supervisor(config, threads));
        String text = "node " + config.node() + " is listening: peers on " + config.listenPeer() + ", clients on "
                + config.listenClient() + ", https://" + config.listenHttp();
        try {
            terminal().println(json() ? Json.write(LocalNode.of(config).json()) : text);
        } catch (UncheckedIOException | Terminal.OutputClosed unwritable) {
            // A node serves without its log, as on a full disk.
            terminal().note(text);
        }
    }

    private synchronized void stopNodes() {
        nodes.parallelStream().forEach(Supervisor::close);
        pidFiles.forEach(PidFile::erase);
    }
}
