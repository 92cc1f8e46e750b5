package dev.hawser.node;

import dev.hawser.admin.pki.Authority;
import dev.hawser.api.Reply;
import dev.hawser.client.HawserClient;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.engine.NodeReport;
import dev.hawser.node.config.Bundle;
import dev.hawser.node.config.ClusterFounder;
import dev.hawser.node.config.NodeConfig;
import dev.hawser.node.runtime.NodeThreads;
import dev.hawser.protocol.ids.Id128;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/** A whole cluster in the test's JVM: real sockets, keys and files, and one set of threads. */
public final class TestCluster implements AutoCloseable {
    private final ClusterFounder.Founded founded;
    private final NodeThreads threads;
    private final Map<Integer, Node> running = new ConcurrentHashMap<>();
    private final HawserClient admin;

    /** Founds a cluster in an empty folder, and returns once every shard takes writes. */
    public static TestCluster start(Path folder, int nodes, int shards) throws IOException {
        return start(folder, nodes, shards, Map.of());
    }

    /** {@code settings} are added to each node's configuration. */
    public static TestCluster start(Path folder, int nodes, int shards, Map<String, String> settings)
            throws IOException {
        return start(found(folder, nodes, shards, settings));
    }

    /** As a cluster is between the restarts of an upgrade and {@code cluster upgrade}. */
    public static TestCluster startAtFirstLevel(Path folder, int nodes, int shards) throws IOException {
        ClusterFounder.Founded founded = found(folder, nodes, shards, Map.of());
        for (Bundle bundle : founded.bundles()) {
            Files.deleteIfExists(bundle.firstOrder());
        }
        return start(founded);
    }

    private static ClusterFounder.Founded found(Path folder, int nodes, int shards, Map<String, String> settings)
            throws IOException {
        Map<String, String> all = new HashMap<>(Map.of("memory", "32MiB"));
        all.putAll(settings);
        return ClusterFounder.found(folder, LoopbackPorts.specs(nodes), shards, Genesis.DEFAULT_REPLICAS,
                Genesis.DEFAULT_SETS_PER_NODE, _ -> all);
    }

    private static TestCluster start(ClusterFounder.Founded founded) throws IOException {
        TestCluster cluster = new TestCluster(founded);
        try {
            for (int id = 1; id <= founded.bundles().size(); id++) {
                cluster.startNode(id);
            }
            cluster.awaitWritable();
            return cluster;
        } catch (IOException | RuntimeException | AssertionError e) {
            cluster.close();
            throw e;
        }
    }

    private TestCluster(ClusterFounder.Founded founded) {
        this.founded = founded;
        threads = NodeThreads.shared(founded.bundles().size());
        admin = HawserClient.connect(founded.admin()).withTimeout(Duration.ofSeconds(30));
    }

    public ClusterFounder.Founded founded() {
        return founded;
    }

    public Authority authority() {
        return founded.authority();
    }

    /** A client with the admin credential, which may read and write every tenant. */
    public HawserClient admin() {
        return admin;
    }

    public Node node(int id) {
        return Objects.requireNonNull(running.get(id), "node " + id + " is not running");
    }

    public Collection<Node> nodes() {
        return running.values();
    }

    public NodeConfig config(int id) throws IOException {
        return NodeConfig.load(founded.bundles().get(id - 1).config());
    }

    public Node startNode(int id) throws IOException {
        return startNode(config(id));
    }

    /** Also for a node whose bundle was made after founding. */
    public Node startNode(NodeConfig config) throws IOException {
        Node node = Node.start(config, threads);
        running.put(config.node(), node);
        return node;
    }

    public void stopNode(int id) {
        running.remove(id).close();
    }

    /** Waits until each shard and the directory have a leader, and every running node has caught up. */
    public void awaitWritable() {
        Await.until("every shard takes writes", () -> {
            List<NodeReport> reports = nodes().stream().map(node -> node.engine().report().join()).toList();
            return reports.stream().allMatch(NodeReport::ready) && reports.stream()
                    .flatMap(report -> report.replicas().stream()).filter(NodeReport.ReplicaReport::writable)
                    .map(NodeReport.ReplicaReport::shard).distinct().count() == founded.genesis().shardCount() + 1;
        });
    }

    /** Returns once every running node knows the tenant. */
    public void createTenant(String name, int width) {
        order(new Change.CreateTenant(name, Id128.random(ThreadLocalRandom.current()), width, 0));
        Await.until("all know the tenant",
                () -> nodes().stream().allMatch(node -> node.engine().directory().tenant(name) != null));
    }

    /** Has the directory apply changes, signed by the founding authority. */
    public Outcome order(Change... changes) {
        return order(authority(), changes);
    }

    public Outcome order(Authority signer, Change... changes) {
        Id128 id = Id128.random(ThreadLocalRandom.current());
        // With no date, it needs no notice.
        byte[] record = new SignedCommand(id, "test", 0, List.of(changes))
                .sign(founded.genesis().cluster(), signer.epoch(), signer.signingKey());
        Await.until("the directory's leader takes the order", () -> nodes().stream().anyMatch(
                node -> node.engine().submit(record).join() instanceof Reply.Appended
                        || node.engine().directory().outcome(id) != null));
        return nodes().stream().map(node -> node.engine().directory().outcome(id)).filter(Objects::nonNull).findAny()
                .orElseThrow();
    }

    @Override
    public void close() {
        admin.close();
        nodes().forEach(Node::close);
        threads.close();
    }
}
