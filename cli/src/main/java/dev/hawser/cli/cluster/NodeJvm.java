package dev.hawser.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import dev.hawser.engine.loop.Settings;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Shares one machine's memory and cores among the processes of a local cluster. */
record NodeJvm(long machineBytes, int cores, int nodes, int nodesPerProcess) {
    /** Starts a node, and marks its process in a command line. */
    static final String MAIN_CLASS = "dev.hawser.cli.Main";
    private static final long MIB = 1 << 20;
    /** With this heap a node's whole process stays within 128 MiB. */
    private static final long SMALL_HEAP_MIB = 48;
    private static final long LEAST_HEAP_MIB_PER_NODE = 12;
    private static final long MOST_HEAP_MIB_PER_NODE = 4096;
    /** How many nodes one core can carry through an election or a rotation within the default failure timeout. */
    private static final int NODES_PER_CORE = 16;
    /** So few can each pace their flushes by the cores that their process sees, which is twice a fair share. */
    private static final int FEW_NODES = 8;
    /** How many processes one core can carry heartbeats for at the default pace. Each wakes to a cold cache. */
    private static final int PROCESSES_PER_CORE = 2;

    private static final int ROOMY_CORES = 4;
    /** How the launcher says where the native libraries are. */
    private static final List<String> NATIVE_LIBRARY_PROPERTIES = List.of("java.library.path",
            "com.amazon.corretto.crypto.provider.useExternalLib");

    static NodeJvm onThisMachine(int nodes, int nodesPerProcess) {
        return new NodeJvm(ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
                Runtime.getRuntime().availableProcessors(), nodes, Math.min(nodes, nodesPerProcess));
    }

    /** Configuration lines for nodes that have a small part of the machine each, and so answer late when all are busy. */
    Map<String, String> settings() {
        if (nodes <= FEW_NODES) {
            return Map.of();
        }
        int patience = crowded()
                ? Math.ceilDiv(nodes, PROCESSES_PER_CORE * cores)
                : Math.ceilDiv(nodes, NODES_PER_CORE * cores);
        Map<String, String> settings = new HashMap<>(
                Map.of("cores", String.format(Locale.ROOT, "%.4f", (double) cores / nodes), "failure-timeout",
                        Settings.DEFAULT_FAILURE_MILLIS * patience + "ms"));
        if (crowded()) {
            // A lone leader's followers need no pause of their own, and check one signature where they would check four.
            settings.put("leader-rate", "1200");
        }
        return settings;
    }

    int processes() {
        return Math.ceilDiv(nodes, nodesPerProcess);
    }

    /** With so many processes, a small footprint is worth more than a fast node. */
    private boolean crowded() {
        return processes() > Math.max(64, 4 * cores);
    }

    /** All heaps together take a third of the machine: the rest is for buffers, compiled code and the clients. */
    long heapMib() {
        long share = Math.clamp(machineBytes / MIB / 3 / nodes, LEAST_HEAP_MIB_PER_NODE,
                crowded() ? SMALL_HEAP_MIB : MOST_HEAP_MIB_PER_NODE);
        return Math.max(SMALL_HEAP_MIB, share * nodesPerProcess);
    }

    /** Twice a fair share, since the nodes are seldom all busy at once. */
    int coresPerProcess() {
        return Math.clamp(Math.ceilDiv(2 * cores, processes()), 1, cores);
    }

    /** The command up to the main class. {@code extra} options come last, so they win. */
    List<String> command(List<String> extra) {
        List<String> options = Stream.of("HAWSER_JAVA_OPTS", "HAWSER_NODE_JAVA_OPTS")
                .flatMap(name -> Stream.ofNullable(System.getenv(name)))
                .flatMap(value -> Arrays.stream(value.split("\\s+", -1))).filter(option -> !option.isEmpty())
                .collect(Collectors.toCollection(ArrayList::new));
        options.addAll(extra);
        // Linux moves a thread to the core of one that wakes it, so a client on this machine would wait behind its callees.
        List<String> command = new ArrayList<>(crowded() ? List.of("nice", "-n", "10") : List.of());
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(sharedFlags("common"));
        command.addAll(sharedFlags("node"));
        command.addAll(sharedFlags(cores >= ROOMY_CORES * processes() ? "node-roomy" : "node-tight"));
        command.addAll(List.of("-Xmx" + heapMib() + "m", "-XX:ActiveProcessorCount=" + coresPerProcess()));
        // Sizes that follow from our heap do not fit one that the user has chosen.
        boolean ourHeap = options.stream().noneMatch(option -> option.startsWith("-Xmx"));
        if (ourHeap) {
            command.add("-Xms" + heapMib() / 2 + "m");
        }
        if (options.stream().noneMatch(option -> option.matches("-XX:\\+Use.*GC"))) {
            command.addAll(collector(ourHeap));
        }
        if (crowded()) {
            // At a fixed address the class cache needs no patching, so every process shares all of its pages.
            command.addAll(List.of("-Xss256k", "-XX:TrimNativeHeapInterval=2000", "-XX:+UnlockDiagnosticVMOptions",
                    "-XX:ArchiveRelocationMode=0"));
        }
        if (crowded() || (nodes > FEW_NODES && processes() > cores)) {
            // The optimising compiler would take half the machine for minutes, to do the same work in every process.
            command.addAll(List.of("-XX:TieredStopAtLevel=1", "-Dhawser.nativeDigests=true"));
        }
        for (String name : NATIVE_LIBRARY_PROPERTIES) {
            Stream.ofNullable(System.getProperty(name)).forEach(value -> command.add("-D" + name + "=" + value));
        }
        String cache = System.getProperty("hawser.cache");
        if (cache != null) {
            command.add("-XX:AOTCache=" + cache);
        }
        command.addAll(options);
        command.add(MAIN_CLASS);
        return command;
    }

    private List<String> collector(boolean ourHeap) {
        if (heapMib() < 512 || coresPerProcess() == 1) {
            return List.of("-XX:+UseSerialGC");
        }
        List<String> flags = new ArrayList<>(List.of("-XX:+UseG1GC"));
        if (ourHeap) {
            flags.add("-XX:NewSize=" + heapMib() * 2 / 5 + "m");
        }
        flags.addAll(sharedFlags("node-g1"));
        return flags;
    }

    /** The launcher gives the same files to {@code java}. */
    private static List<String> sharedFlags(String name) {
        try (InputStream file = NodeJvm.class.getResourceAsStream("jvm/" + name + ".args")) {
            return new String(file.readAllBytes(), StandardCharsets.UTF_8).lines()
                    .filter(line -> line.startsWith("-")).toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
