package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.cli.cluster.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.function.Executable;

/** What tests of a folder archive and its restores share. */
final class Vaults {
    private Vaults() {}

    /** Of so many machines, in this folder. */
    static Path inventory(Path dir, int machines) throws IOException {
        int base = Ports.freeBase(machines);
        return Files.writeString(dir.resolve("machines.csv"), IntStream.range(0, machines)
                .mapToObj(n -> "127.0.0.1,zone-" + n + "," + (base + n * Ports.PER_NODE) + "\n")
                .collect(Collectors.joining("", "host,zone,port\n", "")));
    }

    /** Adds what the other place lacks, as {@code rclone copy} does, but for uploads under way. */
    static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> children = Files.list(from)) {
            Files.createDirectories(to);
            for (Path child : children.filter(each -> !each.getFileName().toString().startsWith(".")).toList()) {
                Path copy = to.resolve(child.getFileName());
                if (Files.isDirectory(child)) {
                    copy(child, copy);
                } else if (!Files.exists(copy)) {
                    Files.copy(child, copy);
                }
            }
        }
    }

    static List<Path> files(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(Files::isRegularFile).toList();
        }
    }

    /** Three nodes in the folder {@code old} that archive to {@code vault}, both in this folder. */
    static OperatedCluster archiving(Path dir, int shards, Map<String, String> settings) throws Exception {
        OperatedCluster cluster = new OperatedCluster(dir.resolve("old"), 3, shards, settings);
        return readied(cluster, () -> cluster.ok("archive set " + dir.resolve("vault")));
    }

    /** The command that makes bundles for so many machines. */
    static String restore(Path archive, Path bundles, int machines) throws IOException {
        return "cluster restore --accept-loss --archive " + archive + " --inventory "
                + inventory(bundles.getParent(), machines) + " --set memory=32MiB --out " + bundles;
    }

    /** Starts all the nodes of a restore. A single one is never healthy, for want of copies. */
    static OperatedCluster restored(Path bundles, int... nodes) {
        OperatedCluster cluster = new OperatedCluster(bundles, nodes.length, 0);
        return readied(cluster, () -> {
            cluster.start(nodes);
            if (nodes.length > 1) {
                cluster.awaitSaying("is healthy");
            }
            cluster.awaitAtRest();
        });
    }

    /** No caller has the cluster to close if the steps fail. */
    private static OperatedCluster readied(OperatedCluster cluster, Executable steps) {
        try {
            steps.execute();
            return cluster;
        } catch (Throwable failure) {
            cluster.close();
            throw new AssertionError(failure);
        }
    }

    static void flush(OperatedCluster cluster) {
        cluster.ok("archive flush --timeout 60");
    }

    /** Appends to acme's stream until each of three nodes has trimmed more of shard 0 than the archive has now. */
    static void trimPastWhatIsArchived(OperatedCluster cluster) throws Exception {
        long archived = cluster.ok("archive status --json").json().get("archived_entries").asLong();
        cluster.await("every node has trimmed more", () -> {
            append(cluster, new byte[500_000]);
            flush(cluster);
            return Stream.of(1, 2, 3)
                    .allMatch(node -> cluster.running(node).engine().store().trims().trimmed(0) > archived);
        });
    }

    /** To acme's stream {@code s}. */
    static void append(OperatedCluster cluster, byte[] data) {
        OperatedCluster.Ran appended = cluster.run(cluster.profile, data, "append acme s --format binary");
        assertEquals(0, appended.exit(), appended::toString);
    }

    static void append(OperatedCluster cluster, char data) {
        append(cluster, new byte[]{(byte) data});
    }
}
