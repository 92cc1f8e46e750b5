package dev.hawser.cli.cluster;

import dev.hawser.cli.archive.StoreOptions;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Folders;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.files.OwnerOnly;
import dev.hawser.node.config.Bundle;
import dev.hawser.node.config.ClusterFounder;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ArchiveLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What a new cluster is given, on one machine or many. */
public final class FoundingOptions {
    public interface Founding<T> {
        T run() throws IOException;
    }

    @Option(names = "--replicas", paramLabel = "N", order = 900, description = "Members of each shard (default: 5).")
    int replicas = Genesis.DEFAULT_REPLICAS;

    @Option(names = "--sets-per-node", paramLabel = "N", order = 901, description = "Replica sets that each node is in. Fewer batch better; more spread a failure (default: 1).")
    int setsPerNode = Genesis.DEFAULT_SETS_PER_NODE;

    @Option(names = "--set", paramLabel = "NAME=VALUE", order = 902, description = "A line for every node's configuration, such as repair-grace=30s.")
    Map<String, String> settings = new HashMap<>();

    @Option(names = "--archive", paramLabel = "URL", order = 910, description = "Keep the log in an archive too, which is the backup. "
            + StoreOptions.URL)
    private @Nullable String archiveUrl;

    @Mixin
    StoreOptions stores = new StoreOptions();

    @Nullable
    ArchiveLocation archive() {
        return stores.locationIfAny(archiveUrl);
    }

    /** Shows that the archive works from here, and gives the new bundles its credentials. */
    void prepareArchive(Path dir, Genesis genesis) throws IOException {
        ArchiveLocation location = archive();
        if (location != null) {
            stores.create(location, genesis.cluster());
            for (NodeSpec node : genesis.nodes()) {
                stores.giveCredentials(new Bundle(ClusterFounder.bundleFolder(dir, node.id())));
            }
        }
    }

    void check() {
        archive();
        HawserCommand.requireRange("--replicas", replicas, 1, Shards.MAX_MEMBERS);
        HawserCommand.requireRange("--sets-per-node", setsPerNode, 1, Genesis.MAX_SETS_PER_NODE);
    }

    /** Founds a cluster where none is, and takes its files away again if that fails half way. */
    static <T> T inEmptyFolder(Path dir, Founding<T> founding) throws IOException {
        requireEmpty(dir);
        OwnerOnly.createFolders(dir);
        // The marker also keeps a second command from founding, and so deleting, at the same time.
        Path marker = dir.resolve("founding");
        Files.createDirectory(marker);
        try {
            return founding.run();
        } catch (IOException | RuntimeException e) {
            for (Path written : clusterFiles(dir)) {
                Folders.delete(written);
            }
            throw e;
        } finally {
            Files.deleteIfExists(marker);
        }
    }

    static void requireEmpty(Path dir) throws IOException {
        if (Files.exists(dir) && !Files.isDirectory(dir)) {
            throw CliException.failed(dir + " is a file, not a folder");
        }
        if (Files.exists(dir) && !clusterFiles(dir).isEmpty()) {
            throw CliException.failed(dir + " already holds a cluster's files, such as "
                    + clusterFiles(dir).getFirst().getFileName() + "; choose an empty folder");
        }
    }

    private static List<Path> clusterFiles(Path dir) throws IOException {
        try (Stream<Path> files = Files.list(dir)) {
            return files.filter(file -> String.valueOf(file.getFileName())
                    .matches(
                            "node-[0-9]+|admin\\.(profile|authority)|(ca|crl)\\.pem|trust\\.root|cluster\\.json|founding"))
                    .sorted()
                    .toList();
        }
    }
}
