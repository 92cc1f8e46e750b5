package dev.hawser.cli.admin;

import dev.hawser.cli.cluster.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
}
