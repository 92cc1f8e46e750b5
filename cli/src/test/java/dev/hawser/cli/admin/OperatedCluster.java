package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.Provisioning;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.cli.Main;
import dev.hawser.cli.cluster.ClusterSpec;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.cli.support.Json;
import dev.hawser.client.Profile;
import dev.hawser.directory.Build;
import dev.hawser.node.Node;
import dev.hawser.node.config.Bundle;
import dev.hawser.node.config.ClusterFounder;
import dev.hawser.node.config.NodeConfig;
import dev.hawser.node.operations.Operations;
import dev.hawser.node.runtime.NodeThreads;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.platform.commons.support.ReflectionSupport;

/** Real nodes in the test's JVM, operated only through the command line. */
final class OperatedCluster implements AutoCloseable {
    record Ran(int exit, String out, String err) {
        JsonNode json() throws IOException {
            return Json.MAPPER.readTree(out);
        }
    }

    private static final Duration PATIENCE = Duration.ofSeconds(90);

    final Path dir;
    final Path profile;
    /** The first of three ports that no node uses yet. */
    final int sparePort;
    private final NodeThreads threads;
    private final Map<Integer, Node> running = new HashMap<>();

    /** For a cluster whose files exist. It starts nothing. */
    OperatedCluster(Path dir, int nodes, int sparePort) {
        this.dir = dir;
        this.sparePort = sparePort;
        profile = ClusterFounder.adminProfile(dir);
        threads = NodeThreads.shared(nodes);
    }

    OperatedCluster(Path dir, int nodes, int shards, Map<String, String> settings) throws Exception {
        this(dir, nodes, shards, settings, Build.CURRENT);
    }

    /** The nodes run this build, and the cluster is at its newest level. */
    OperatedCluster(Path dir, int nodes, int shards, Map<String, String> settings, Build build) throws Exception {
        this(dir, nodes, Ports.freeBase(nodes + 1) + nodes * Ports.PER_NODE);
        ClusterSpec spec = ClusterSpec.of(nodes, shards, sparePort - nodes * Ports.PER_NODE);
        Map<String, String> lines = new HashMap<>(settings);
        lines.put("memory", "32MiB");
        ClusterFounder.found(dir, IntStream.rangeClosed(1, nodes).mapToObj(spec::listening).toList(), shards,
                spec.replicas(), spec.setsPerNode(), _ -> lines);
        boolean isEarlier = build.newestLevel() < Build.CURRENT.newestLevel();
        for (int node = 1; isEarlier && node <= nodes; node++) {
            Files.deleteIfExists(new Bundle(bundle(node)).firstOrder());
        }
        start(build, IntStream.rangeClosed(1, nodes).toArray());
        if (isEarlier) {
            awaitAtRest();
            ok("cluster upgrade");
        }
        await("every node is at the founder's level", () -> running.values().stream()
                .allMatch(node -> node.engine().directory().level() == build.newestLevel()));
        awaitAtRest();
    }

    Path bundle(int node) {
        return ClusterFounder.bundleFolder(dir, node);
    }

    void start(int... nodes) throws IOException {
        start(Build.CURRENT, nodes);
    }

    void start(Build build, int... nodes) throws IOException {
        for (int node : nodes) {
            running.put(node, Node.start(NodeConfig.load(new Bundle(bundle(node)).config()), threads, build));
        }
    }

    void start(int node, LongSupplier wallMillis) throws IOException {
        running.put(node, Node.start(NodeConfig.load(new Bundle(bundle(node)).config()), threads, wallMillis));
    }

    Node running(int node) {
        return running.get(node);
    }

    /** Makes a node alter its answers to one operation. */
    void misreport(int node, String operation, UnaryOperator<byte[]> lie) {
        replace(node, operation,
                honest -> (credential, call) -> honest.call(credential, call) instanceof Reply.Result result
                        ? new Reply.Result(lie.apply(result.body()))
                        : Reply.Failure.of(ErrorCode.UNAVAILABLE, "no answer to alter"));
    }

    /** The product has no way to swap a node's handler, so this reaches inside. */
    @SuppressWarnings("unchecked")
    void replace(int node, String operation, UnaryOperator<Operations.Handler> swap) {
        Map<String, Operations.Handler> handlers = (Map<String, Operations.Handler>) assertDoesNotThrow(
                () -> ReflectionSupport.tryToReadFieldValue(Operations.class.getDeclaredField("handlers"),
                        running(node).operations()).get());
        handlers.put(operation, swap.apply(handlers.get(operation)));
    }

    void stop(int... nodes) {
        IntStream.of(nodes).forEach(node -> running.remove(node).close());
    }

    void emptyDisk(int node) throws IOException {
        Files.move(bundle(node).resolve("data"), bundle(node).resolve("lost-data"));
    }

    /** How the audit list names the admin profile's credential. */
    String actor() throws IOException {
        return HexFormat.of().toHexDigits(Provisioning.credentialId(Profile.load(profile).key())) + " (admin)";
    }

    /** Runs a command line, split at spaces, under the admin profile. */
    Ran run(String line) {
        return run(profile, new byte[0], line);
    }

    Ran run(Path as, byte[] input, String line) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        ByteArrayOutputStream err = new ByteArrayOutputStream();
        int exit = Main.run(new ByteArrayInputStream(input), out, err, Stream
                .concat(Stream.of(line.split(" ")), Stream.of("--profile", as.toString())).toArray(String[]::new));
        return new Ran(exit, out.toString(StandardCharsets.UTF_8), err.toString(StandardCharsets.UTF_8));
    }

    Ran ok(String line) {
        Ran ran = run(line);
        assertEquals(0, ran.exit(), () -> line + ": " + ran + run("status").out());
        return ran;
    }

    /** Checks that the command exits with 1, and says this. */
    void refused(String line, String saying) {
        Ran ran = run(line);
        assertTrue(ran.exit() == 1 && (ran.out() + ran.err()).contains(saying), () -> line + ": " + ran);
    }

    JsonNode status() throws IOException {
        return ok("status --json").json();
    }

    JsonNode node(int id) throws IOException {
        return status().get("nodes").get(id - 1);
    }

    void await(String what, Callable<Boolean> condition) throws Exception {
        Deadline deadline = new Deadline(PATIENCE);
        while (!condition.call()) {
            assertTrue(deadline.pause(), () -> "never happened: " + what + "\n" + run("status --shards"));
        }
    }

    void awaitSaying(String text) throws Exception {
        await(text, () -> run("status").out().contains(text));
    }

    /** Waits until every shard serves, and nothing is moving or catching up. */
    void awaitAtRest() throws Exception {
        await("at rest", () -> {
            Ran status = run("status");
            return status.exit() == 0 && Stream.of("DOWN", "Moving", "Catching up", "yet to commit", "not yet in use")
                    .noneMatch(status.out()::contains);
        });
    }

    @Override
    public void close() {
        running.values().forEach(Node::close);
        threads.close();
    }
}
