package dev.hawser.cli.cluster;

import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Parallel;
import dev.hawser.client.ClientOptions;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Profile;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.node.config.Bundle;
import dev.hawser.node.config.ClusterFounder;
import dev.hawser.node.config.NodeConfig;
import dev.hawser.node.keys.NodeRemovedException;
import dev.hawser.protocol.archive.ArchiveLocation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster whose nodes are processes on this machine, and whose files are all in one folder. Thread-safe. The nodes
 * outlive this object until {@link #stopAll()} or {@link #close()}.
 */
public final class LocalCluster implements AutoCloseable {
    final ClusterFolder folder;
    private final Map<Integer, List<String>> jvmOptions = new ConcurrentHashMap<>();
    private final Map<Integer, Map<String, String>> environments = new ConcurrentHashMap<>();

    private LocalCluster(ClusterFolder folder) {
        this.folder = folder;
    }

    public static boolean existsIn(Path dir) {
        return ClusterFolder.existsIn(dir);
    }

    /** Generates keys and configurations. It starts nothing. */
    public static LocalCluster create(Path dir, ClusterSpec spec) throws IOException {
        return create(dir, spec, null);
    }

    /** The archive must have been {@linkplain dev.hawser.stores.Stores#create made}. */
    public static LocalCluster create(Path dir, ClusterSpec spec, @Nullable ArchiveLocation archive)
            throws IOException {
        List<NodeSpec> advertised = IntStream.rangeClosed(1, spec.nodes()).mapToObj(spec::listening)
                .map(spec.advertise()).toList();
        ClusterFounder.found(dir, advertised, spec.shards(), spec.replicas(), spec.setsPerNode(),
                node -> spec.settingsOf(node.id()), archive);
        return new LocalCluster(new ClusterFolder(dir, spec.nodesPerProcess()));
    }

    /** For a folder of bundles that were written otherwise. */
    static LocalCluster adopt(Path dir, int nodesPerProcess) throws IOException {
        return new LocalCluster(new ClusterFolder(dir, nodesPerProcess));
    }

    public static LocalCluster open(Path dir) throws IOException {
        return new LocalCluster(ClusterFolder.open(dir));
    }

    /** Takes in every {@code node-N} bundle in the folder, such as one that {@code node add} has just written. */
    public void rescan() throws IOException {
        folder.rescan();
    }

    public Path dir() {
        return folder.dir;
    }

    public Path adminProfile() {
        return ClusterFounder.adminProfile(dir());
    }

    public Path caFile() {
        return dir().resolve("ca.pem");
    }

    public List<LocalNode> nodes() {
        return folder.nodes();
    }

    public LocalNode node(int id) {
        return folder.node(id);
    }

    public Genesis genesis() throws IOException {
        NodeConfig config = NodeConfig.load(nodes().getFirst().config());
        return config.bundle().genesis(config.cluster());
    }

    /** Applies to the node's later starts by this object. */
    public void setJvmOptions(int id, List<String> options) {
        jvmOptions.put(id, List.copyOf(options));
    }

    /** Adds variables to the node's later starts by this object. */
    public void setEnvironment(int id, Map<String, String> variables) {
        environments.put(id, Map.copyOf(variables));
    }

    public Optional<ProcessHandle> process(int id) throws IOException {
        return PidFile.holder(node(id).pidFile());
    }

    public boolean isRunning(int id) throws IOException {
        return PidFile.isHeld(node(id).pidFile());
    }

    /** Whether the node has learned of its removal, and so will never run again. */
    public boolean isRemoved(int id) throws IOException {
        NodeConfig config = NodeConfig.load(node(id).config());
        return config.bundle().isRemoved(config.cluster(), id);
    }

    public List<Integer> running() throws IOException {
        List<Integer> ids = new ArrayList<>();
        for (LocalNode node : nodes()) {
            if (PidFile.isHeld(node.pidFile())) {
                ids.add(node.id());
            }
        }
        return ids;
    }

    /** Starts a node, and any stopped ones that share its process. Returns once it listens; it may still be behind. */
    public void start(int id) throws IOException, InterruptedException {
        if (isRemoved(id)) {
            throw new NodeRemovedException(id);
        }
        int group = folder.groupOf(node(id));
        List<LocalNode> stopped = new ArrayList<>();
        for (LocalNode node : nodes()) {
            if (folder.groupOf(node) == group && !PidFile.isHeld(node.pidFile()) && !isRemoved(node.id())) {
                stopped.add(node);
            }
        }
        if (stopped.contains(node(id))) {
            NodeProcess.start(NodeJvm.onThisMachine(nodes().size(), folder.nodesPerProcess())
                    .command(jvmOptions.getOrDefault(id, List.of())), environments.getOrDefault(id, Map.of()),
                    stopped);
        }
    }

    /** Starts those that are not removed, a few at a time, so that starting JVMs do not starve the running ones. */
    public void start(Collection<Integer> ids, Consumer<String> progress) throws IOException, InterruptedException {
        Map<Integer, Integer> firstOfGroup = new TreeMap<>();
        for (int id : ids) {
            if (!isRunning(id) && !isRemoved(id)) {
                firstOfGroup.putIfAbsent(folder.groupOf(node(id)), id);
            }
        }
        AtomicInteger started = new AtomicInteger();
        Parallel.forEach(Math.max(5, Runtime.getRuntime().availableProcessors() / 2), firstOfGroup.values(), id -> {
            start(id);
            progress.accept("started " + started.incrementAndGet() + " of " + firstOfGroup.size() + " processes");
        });
    }

    /** Starts every stopped node, and returns once every shard takes writes. */
    public void up(Consumer<String> progress) throws IOException, InterruptedException {
        start(ids(), progress);
        awaitWritable(Duration.ofSeconds(90 + nodes().size() / 2), progress);
    }

    public void awaitWritable(Duration limit, Consumer<String> progress) throws IOException, InterruptedException {
        List<Integer> running = running();
        // Only the directory's members are given them.
        boolean hasFirstOrders = nodes().stream()
                .anyMatch(node -> Files.exists(new Bundle(node.config().resolveSibling("")).firstOrder()));
        try (HawserClient client = connect()) {
            Readiness.awaitWritable(client, running, hasFirstOrders, limit, awaited -> {
                running.forEach(this::requireAlive);
                progress.accept(awaited);
            });
        }
    }

    private void requireAlive(int id) {
        try {
            if (!isRunning(id) && !isRemoved(id)) {
                Path log = node(Collections.min(folder.withProcessMates(List.of(id)))).log();
                throw CliException.failed(
                        "node " + id + " has stopped: " + NodeProcess.lastError(log, 0) + " (see " + log + ")");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A client with the admin credential. */
    public HawserClient connect() throws IOException {
        return HawserClient.connect(Profile.load(adminProfile()), ClientOptions.defaults().withThreads(1));
    }

    /** Lets the node's process finish its writes and end. */
    public void stop(int id) throws IOException, InterruptedException {
        resume(id);
        NodeProcess.end(node(id), true);
    }

    public void stop(Collection<Integer> ids) throws IOException, InterruptedException {
        Parallel.forEach(64, ids, this::stop);
    }

    public void stopAll() throws IOException, InterruptedException {
        stop(ids());
    }

    /** Ends the node's process as a crash would. */
    public void kill(int id) throws IOException, InterruptedException {
        NodeProcess.end(node(id), false);
    }

    /** Freezes the node's process. Its connections stay open. */
    public void pause(int id) throws IOException, InterruptedException {
        NodeProcess.signal(node(id), "STOP");
    }

    public void resume(int id) throws IOException, InterruptedException {
        NodeProcess.signal(node(id), "CONT");
    }

    /** Kills every node. It is for clusters whose data nobody will want, and keeps the folder. */
    @Override
    public void close() throws IOException {
        boolean interrupted = Thread.interrupted();
        try {
            Parallel.forEach(64, ids(), this::kill);
        } catch (InterruptedException e) {
            interrupted = true;
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    public List<Integer> ids() {
        return nodes().stream().map(LocalNode::id).toList();
    }
}
