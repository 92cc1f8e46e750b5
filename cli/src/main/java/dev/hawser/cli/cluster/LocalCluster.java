package dev.hawser.cli.cluster;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.cli.CliException;
import dev.hawser.cli.Json;
import dev.hawser.client.ClientOptions;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Profile;
import dev.hawser.client.files.PrivateFiles;
import dev.hawser.directory.Genesis;
import dev.hawser.directory.NodeSpec;
import dev.hawser.node.Bundle;
import dev.hawser.node.ClusterFounder;
import dev.hawser.node.NodeConfig;
import dev.hawser.node.admin.Names;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A cluster whose nodes are processes on this machine, and whose files are all in one folder. Thread-safe. The nodes
 * outlive this object until {@link #stopAll()} or {@link #close()}.
 */
public final class LocalCluster implements AutoCloseable {
    private static final String INDEX = "cluster.json";

    private final Path dir;
    private final Map<Integer, List<String>> jvmOptions = new ConcurrentHashMap<>();
    private final Map<Integer, Map<String, String>> environments = new ConcurrentHashMap<>();
    private volatile List<LocalNode> nodes = List.of();
    private volatile int nodesPerProcess;

    private LocalCluster(Path dir, int nodesPerProcess) throws IOException {
        this.dir = dir.toAbsolutePath().normalize();
        this.nodesPerProcess = nodesPerProcess;
        rescan();
    }

    public static boolean existsIn(Path dir) {
        return Files.exists(dir.resolve(INDEX));
    }

    /** Generates keys and configurations. It starts nothing. */
    public static LocalCluster create(Path dir, ClusterSpec spec) throws IOException {
        List<NodeSpec> advertised = IntStream.rangeClosed(1, spec.nodes()).mapToObj(spec::listening)
                .map(spec.advertise()).toList();
        ClusterFounder.found(dir, advertised, spec.shards(), spec.replicas(), spec.setsPerNode(),
                node -> spec.settingsOf(node.id()));
        return new LocalCluster(dir, spec.nodesPerProcess());
    }

    public static LocalCluster open(Path dir) throws IOException {
        Path index = dir.resolve(INDEX);
        if (!existsIn(dir)) {
            throw CliException.failed(dir + " holds no local cluster; 'hawser cluster up --dir " + dir + "' makes one");
        }
        try {
            JsonNode saved = Json.MAPPER.readTree(index.toFile());
            return new LocalCluster(dir, Math.max(1, saved.path("nodes_per_process").asInt(1)));
        } catch (JsonProcessingException e) {
            throw CliException.failed(index + " is damaged (" + e.getOriginalMessage()
                    + "); replace its content with {} to have it written anew");
        }
    }

    /** Takes in every {@code node-N} bundle in the folder, such as one that {@code node add} has just written. */
    public synchronized void rescan() throws IOException {
        List<LocalNode> found = new ArrayList<>();
        try (DirectoryStream<Path> folders = Files.newDirectoryStream(dir, "node-*")) {
            for (Path folder : folders) {
                Path config = new Bundle(folder).config();
                if (String.valueOf(folder.getFileName()).matches("node-[0-9]+") && Files.exists(config)) {
                    found.add(LocalNode.of(NodeConfig.load(config)));
                }
            }
        }
        if (found.isEmpty()) {
            throw CliException.failed(dir + " holds no node's folder");
        }
        nodes = found.stream().sorted(Comparator.comparingInt(LocalNode::id)).toList();
        String text = Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(index()) + "\n";
        if (!existsIn(dir) || !Files.readString(dir.resolve(INDEX)).equals(text)) {
            PrivateFiles.replace(dir.resolve(INDEX), text);
        }
    }

    /** The content of {@code cluster.json}. */
    Map<String, Object> index() {
        return new TreeMap<>(
                Map.of("nodes", nodes.stream().map(LocalNode::json).toList(), "nodes_per_process", nodesPerProcess));
    }

    public Path dir() {
        return dir;
    }

    public Path adminProfile() {
        return ClusterFounder.adminProfile(dir);
    }

    public Path caFile() {
        return dir.resolve("ca.pem");
    }

    public List<LocalNode> nodes() {
        return nodes;
    }

    public LocalNode node(int id) {
        return nodes.stream().filter(node -> node.id() == id).findFirst().orElseThrow(() -> CliException
                .failed("there is no node " + id + " in " + dir + "; it has "
                        + Names.nodes(nodes.stream().map(LocalNode::id).toList())));
    }

    public Genesis genesis() throws IOException {
        NodeConfig config = NodeConfig.load(nodes.getFirst().config());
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

    void setNodesPerProcess(int count) throws IOException {
        nodesPerProcess = count;
        rescan();
    }

    public Optional<ProcessHandle> process(int id) throws IOException {
        return PidFile.holder(node(id).pidFile());
    }

    public boolean isRunning(int id) throws IOException {
        return PidFile.isHeld(node(id).pidFile());
    }

    public List<Integer> running() throws IOException {
        List<Integer> ids = new ArrayList<>();
        for (LocalNode node : nodes) {
            if (PidFile.isHeld(node.pidFile())) {
                ids.add(node.id());
            }
        }
        return ids;
    }

    /** Starts a node, and any stopped ones that share its process. Returns once it listens; it may still be behind. */
    public void start(int id) throws IOException, InterruptedException {
        int group = groupOf(node(id));
        List<LocalNode> stopped = new ArrayList<>();
        for (LocalNode node : nodes) {
            if (groupOf(node) == group && !PidFile.isHeld(node.pidFile())) {
                stopped.add(node);
            }
        }
        if (stopped.contains(node(id))) {
            NodeProcess.start(NodeJvm.onThisMachine(nodes.size(), nodesPerProcess)
                    .command(jvmOptions.getOrDefault(id, List.of())), environments.getOrDefault(id, Map.of()),
                    stopped);
        }
    }

    /** Starts these nodes a few at a time, so that starting JVMs do not starve the running ones into elections. */
    public void start(Collection<Integer> ids, Consumer<String> progress) throws IOException, InterruptedException {
        Map<Integer, Integer> firstOfGroup = new TreeMap<>();
        for (int id : ids) {
            if (!isRunning(id)) {
                firstOfGroup.putIfAbsent(groupOf(node(id)), id);
            }
        }
        AtomicInteger started = new AtomicInteger();
        inParallel(Math.max(5, Runtime.getRuntime().availableProcessors() / 2), firstOfGroup.values(), id -> {
            start(id);
            progress.accept("started " + started.incrementAndGet() + " of " + firstOfGroup.size() + " processes");
        });
    }

    /** Starts every stopped node, and returns once every shard takes writes. */
    public void up(Consumer<String> progress) throws IOException, InterruptedException {
        start(ids(), progress);
        awaitWritable(Duration.ofSeconds(90 + nodes.size() / 2), progress);
    }

    public void awaitWritable(Duration limit, Consumer<String> progress) throws IOException, InterruptedException {
        List<Integer> running = running();
        try (HawserClient client = connect()) {
            Readiness.awaitWritable(client, running, limit, awaited -> {
                running.forEach(this::requireAlive);
                progress.accept(awaited);
            });
        }
    }

    private void requireAlive(int id) {
        try {
            if (!isRunning(id)) {
                Path log = node(Collections.min(withProcessMates(List.of(id)))).log();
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

    /** The nodes that stop when these do. */
    Set<Integer> withProcessMates(Collection<Integer> ids) {
        Set<Integer> groups = ids.stream().map(id -> groupOf(node(id))).collect(Collectors.toSet());
        return nodes.stream().filter(node -> groups.contains(groupOf(node))).map(LocalNode::id)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Lets the node's process finish its writes and end. */
    public void stop(int id) throws IOException, InterruptedException {
        resume(id);
        NodeProcess.end(node(id), true);
    }

    public void stop(Collection<Integer> ids) throws IOException, InterruptedException {
        inParallel(64, ids, this::stop);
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
            inParallel(64, ids(), this::kill);
        } catch (InterruptedException e) {
            interrupted = true;
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    public List<Integer> ids() {
        return nodes.stream().map(LocalNode::id).toList();
    }

    private int groupOf(LocalNode node) {
        return (node.id() - 1) / nodesPerProcess;
    }

    private interface NodeAction {
        void apply(int id) throws IOException, InterruptedException;
    }

    /** Finishes the action for every node before it reports the first failure. */
    private static void inParallel(int atOnce, Collection<Integer> ids, NodeAction action)
            throws IOException, InterruptedException {
        try (ExecutorService pool = Executors.newFixedThreadPool(atOnce)) {
            for (Future<Integer> done : pool.invokeAll(ids.stream().<Callable<Integer>>map(id -> () -> {
                action.apply(id);
                return id;
            }).toList())) {
                done.get();
            }
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RuntimeException unchecked) {
                throw unchecked;
            }
            throw e.getCause() instanceof IOException problem ? problem : new IOException(e);
        }
    }
}
