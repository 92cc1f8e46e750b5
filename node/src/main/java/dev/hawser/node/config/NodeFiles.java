package dev.hawser.node.config;

import dev.hawser.files.OwnerOnly;
import dev.hawser.files.Syncs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Secures the files that a node finds at its start. They may have been copied in a moment ago, with any modes and with
 * no sync, and whatever the node acknowledges depends on them.
 */
public final class NodeFiles {
    private NodeFiles() {}

    /** Makes the bundle and the data folder private and durable. {@code warn} hears of what stays open to others. */
    public static void secure(NodeConfig config, Consumer<String> warn) throws IOException {
        Bundle bundle = config.bundle();
        List<Path> own = new ArrayList<>(List.of(config.file(), bundle.genesisFile(), bundle.firstBoot(),
                bundle.started(), bundle.starts(), bundle.fingerprint(),
                bundle.firstOrder(), bundle.seed(), bundle.archiveCredentials(), bundle.formerArchiveCredentials(),
                bundle.folder().resolve("node.log")));
        filesIn(bundle.folder()).stream()
                .filter(file -> String.valueOf(file.getFileName()).startsWith(KeptRemovalsFile.PREFIX))
                .forEach(own::add);
        own.addAll(filesIn(bundle.keys()));
        own.addAll(filesIn(config.data()));
        own.addAll(List.of(bundle.keys(), config.data(), bundle.folder()));
        own.removeIf(path -> !Files.exists(path));

        List<Path> exposed = new ArrayList<>();
        for (Path path : own) {
            if (!OwnerOnly.tighten(path)) {
                exposed.add(path);
            }
            // Opening the pid file or the data folder's lock, which is empty, would release it.
            if (!path.equals(config.pidFile()) && (Files.isDirectory(path) || Files.size(path) > 0)) {
                Syncs.sync(path);
            }
        }
        for (Path path : List.of(config.file(), bundle.keys(), config.data())) {
            if (Files.exists(path)) {
                Syncs.syncParents(path);
            }
        }
        if (!exposed.isEmpty()) {
            warn.accept("other users have rights to " + exposed.getFirst()
                    + (exposed.size() > 1 ? " and " + (exposed.size() - 1) + " more" : "")
                    + "; give the node folders of its own, owned by its user");
        }
    }

    /** A shared folder's files may be anybody's, so they are left alone. */
    private static List<Path> filesIn(Path folder) throws IOException {
        if (!Files.isDirectory(folder) || OwnerOnly.isShared(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> Files.isRegularFile(file) && Files.isReadable(file)).toList();
        }
    }
}
