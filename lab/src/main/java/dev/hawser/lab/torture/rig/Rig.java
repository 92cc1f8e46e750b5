package dev.hawser.lab.torture.rig;

import dev.hawser.cli.InProcess;
import dev.hawser.cli.cluster.ClusterSpec;
import dev.hawser.cli.cluster.LocalCluster;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Folders;
import dev.hawser.client.files.PrivateFiles;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.lab.torture.history.Recorder;
import dev.hawser.lab.torture.liar.Liar;
import dev.hawser.node.config.Bundle;
import dev.hawser.node.config.NodeConfig;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A local cluster with every connection behind a proxy, and the shim in every process. The nodes run as shipped. */
public final class Rig implements Closeable {
    /** How many nodes may be added in the course of a run. */
    public static final int SPARE_NODES = 30;
    /** Longer than any other fault keeps a node away. */
    public static final Duration REPAIR_GRACE = Duration.ofSeconds(20);
    /** More than the default, so that replica sets overlap and a node's fault reaches more peers. */
    private static final int SETS_PER_NODE = 2;
    /** With an archive, nodes trim all that they may. */
    private static final String RETENTION = "1MiB";

    public final LocalCluster cluster;
    public final Network network;
    /** For the rig's own files, and copies of disks. */
    public final Path folder;

    private final Thread killer = new Thread(this::killAll);
    private final ClusterSpec spec;
    private final @Nullable Shim shim;
    private final @Nullable ArchiveFolder archive;
    private final @Nullable S3Front front;
    private final Set<Integer> members = new ConcurrentSkipListSet<>();
    private final Set<Integer> removedButRunning = new ConcurrentSkipListSet<>();
    private final Set<Integer> leaving = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Liar> liars = new ConcurrentHashMap<>();

    /** With a {@code basePort} of 0 it finds free ports. It starts nothing. */
    public Rig(Path dir, int nodes, int shards, int basePort, boolean archives, boolean s3, Consumer<String> log)
            throws IOException, InterruptedException {
        int room = nodes + SPARE_NODES;
        folder = Files.createDirectories(dir.resolve("rig"));
        network = new Network(room);
        spec = ClusterSpec.of(nodes, shards, basePort == 0 ? Ports.freeBase(2 * room) : basePort)
                .withSetsPerNode(SETS_PER_NODE)
                .withSettings(Map.of("repair-grace", REPAIR_GRACE.toSeconds() + "s", "local-retention", RETENTION));
        archive = archives ? new ArchiveFolder(dir) : null;
        front = s3 ? new S3Front(archive().store()) : null;
        shim = buildShim(folder, log);
        cluster = LocalCluster.create(dir.resolve("cluster"), spec.withAdvertised(node -> advertised(node.id())),
                front != null ? front.location() : archive == null ? null : archive.location());
        for (int node : cluster.ids()) {
            enlist(node);
        }
        Runtime.getRuntime().addShutdownHook(killer);
    }

    private static @Nullable Shim buildShim(Path folder, Consumer<String> log) throws InterruptedException {
        try {
            return Shim.build(folder);
        } catch (IOException e) {
            log.accept("Full disks, stalled disks and clock jumps are unavailable, because they need gcc: "
                    + e.getMessage());
            return null;
        }
    }

    private int firstPort(int node) {
        return spec.basePort() + (node - 1) * Ports.PER_NODE;
    }

    public NodeSpec advertised(int node) {
        String host = Network.HOST + ":";
        int port = network.advertised(firstPort(node));
        return new NodeSpec(node, spec.listening(node).zone(), host + port, host + (port + 1), host + (port + 2));
    }

    /** The addresses behind the proxies. */
    public NodeSpec listening(int node) {
        return spec.listening(node);
    }

    /** Where to send single attempts. Those on the client port check no key, so they go round a liar. */
    public NodeSpec target(int node) {
        NodeSpec usual = advertised(node);
        return liars.containsKey(node)
                ? new NodeSpec(node, usual.zone(), usual.peer(), listening(node).client(), usual.http())
                : usual;
    }

    private void enlist(int node) throws IOException {
        Path hosts = Files.writeString(folder.resolve("hosts-" + node),
                Network.addressSeenBy(node) + " " + Network.HOST + "\n");
        cluster.setJvmOptions(node, List.of("-Djdk.net.hosts.file=" + hosts, "-Xms64m", "-Xmx512m"));
        if (shim != null) {
            cluster.setEnvironment(node, shim.environmentOf(cluster.node(node), archive));
        }
        if (front != null) {
            PrivateFiles.replace(new Bundle(cluster.node(node).config().resolveSibling(".")).archiveCredentials(),
                    S3Front.CREDENTIALS.getBytes(StandardCharsets.UTF_8));
        }
        network.add(node, firstPort(node));
        members.add(node);
    }

    public int shards() {
        return spec.shards();
    }

    public int nextNode() {
        return cluster.ids().getLast() + 1;
    }

    public boolean hasSparePorts() {
        return nextNode() <= spec.nodes() + SPARE_NODES;
    }

    public Path bundleOf(int node) {
        return cluster.dir().resolve("node-" + node);
    }

    /** Starts a node whose bundle {@code node add} has written, behind the addresses that it was given there. */
    public void startAdded(int node) throws IOException, InterruptedException {
        Path config = bundleOf(node).resolve(NodeConfig.FILE_NAME);
        NodeSpec own = spec.listening(node);
        List<String> lines = new ArrayList<>(Files.readAllLines(config));
        lines.removeIf(line -> line.startsWith("listen-") || line.startsWith("repair-grace"));
        lines.addAll(List.of("listen-peer = " + own.peer(), "listen-client = " + own.client(),
                "listen-http = " + own.http(), "repair-grace = " + REPAIR_GRACE.toSeconds() + "s",
                "local-retention = " + RETENTION));
        Files.write(config, lines);
        cluster.rescan();
        enlist(node);
        cluster.start(node);
    }

    /** The rig closes the liar when it is dismissed, its node is buried, or the run ends. */
    public void install(int node, Liar liar) {
        liars.put(node, liar);
    }

    public void dismissLiar(int node) {
        Liar liar = liars.remove(node);
        if (liar != null) {
            network.endDiversion(node);
            liar.close();
        }
    }

    /** The node's removal may be ordered from now on, so it may stop by itself and refuse to start. */
    public void leaving(int node) {
        leaving.add(node);
    }

    /** Its removal was refused. */
    public void staying(int node) {
        leaving.remove(node);
    }

    public boolean isLeaving(int node) {
        return leaving.contains(node);
    }

    /** The rig does not stop the node. */
    public void removed(int node) {
        members.remove(node);
        removedButRunning.add(node);
    }

    /** Ends the removed nodes for good. */
    public void buryRemoved() throws IOException, InterruptedException {
        for (int node : removedButRunning) {
            cluster.kill(node);
            dismissLiar(node);
            network.forget(node);
        }
        removedButRunning.clear();
    }

    public List<Integer> members() {
        return List.copyOf(members);
    }

    /** The members, and removed nodes that are not yet buried. */
    public List<Integer> everyone() {
        return Stream.concat(members.stream(), removedButRunning.stream()).toList();
    }

    public Path copyOfDisk(int node) {
        return folder.resolve("old-disk-" + node);
    }

    public void copyDisk(int node) throws IOException, InterruptedException {
        replace(copyOfDisk(node), cluster.node(node).data());
    }

    public void putBackDisk(int node) throws IOException, InterruptedException {
        replace(cluster.node(node).data(), copyOfDisk(node));
    }

    /** Java's own copy would fill the holes of sparse files, which come to gigabytes for each node. */
    private static void replace(Path folder, Path with) throws IOException, InterruptedException {
        Folders.delete(folder);
        Process copy = new ProcessBuilder("cp", "-a", with.toString(), folder.toString()).redirectErrorStream(true)
                .start();
        String complaint = new String(copy.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (copy.waitFor() != 0) {
            throw new IOException(complaint.strip());
        }
    }

    /** Puts back the copy of each stopped member's disk, and starts them as the manual says to. */
    public void putBackEveryDisk() throws IOException, InterruptedException {
        for (int node : members) {
            putBackDisk(node);
        }
        cluster.start(members(), _ -> {});
    }

    public boolean hasArchive() {
        return archive != null;
    }

    public ArchiveFolder archive() {
        return Objects.requireNonNull(archive);
    }

    /** The archive, and the members' data folders. */
    public List<Path> foldersWithEvents() {
        return Stream.concat(Stream.of(archive().objects), members().stream().map(node -> cluster.node(node).data()))
                .toList();
    }

    /** Whether nodes reach the archive through {@link #front}, and not as a folder. */
    public boolean hasFront() {
        return front != null;
    }

    public S3Front front() {
        return Objects.requireNonNull(front);
    }

    /**
     * Restores the stopped cluster's archive onto as few nodes as a shard needs. They are reached without proxies, at
     * the ports of the first old ones.
     */
    public LocalCluster restore() throws IOException {
        Path dir = cluster.dir().resolveSibling("restored");
        try {
            new InProcess(cluster.adminProfile()).run("", "cluster", "restore", "--archive", archive().location().url(),
                    "--accept-loss", "--dir", dir.toString(), "--nodes", "" + Genesis.DEFAULT_REPLICAS, "--base-port",
                    "" + spec.basePort());
        } catch (CliException failure) {
            if (LocalCluster.existsIn(dir)) {
                LocalCluster.open(dir).close();
            }
            throw failure;
        }
        return LocalCluster.open(dir);
    }

    public boolean hasShim() {
        return shim != null;
    }

    public Shim shim() {
        return Objects.requireNonNull(shim);
    }

    /** Stops the cluster, and records every replica's chain. */
    public void recordChains(Recorder recorder) throws IOException, InterruptedException {
        liars.keySet().forEach(this::dismissLiar);
        cluster.stopAll();
        Chains chains = new Chains(recorder);
        for (int node : everyone()) {
            chains.read(cluster.node(node));
        }
        chains.record();
    }

    private void killAll() {
        try {
            cluster.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        try (network; front) {
            liars.keySet().forEach(this::dismissLiar);
            cluster.close();
        }
        Runtime.getRuntime().removeShutdownHook(killer);
    }
}
