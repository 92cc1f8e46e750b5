package dev.hawser.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.node.config.ClusterFounder;
import dev.hawser.node.config.NodeConfig;
import dev.hawser.node.config.NodeFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeFilesTest {
    @TempDir
    Path dir;

    @Test
    void aNodesFilesArePrivateWhenMadeAndAgainAfterACarelessCopy() throws IOException {
        try (TestCluster cluster = TestCluster.start(dir.resolve("new"), 1, 1)) {
            Path bundle = cluster.config(1).bundle().folder();
            cluster.createTenant("acme", 1);
            cluster.stopNode(1);
            assertEquals("rwx------", mode(dir.resolve("new")));
            assertPrivate(bundle);

            for (Path path : tree(bundle)) {
                Files.setPosixFilePermissions(path,
                        PosixFilePermissions.fromString(Files.isDirectory(path) ? "rwxrwxr-x" : "rw-rw-r--"));
            }
            cluster.startNode(1);
            cluster.stopNode(1);
            assertPrivate(bundle);
        }
    }

    @Test
    void aNodeSyncsWhatItFindsBeforeItServes() throws IOException {
        try (TestCluster cluster = TestCluster.start(dir.resolve("a/b"), 1, 1); Recording recording = new Recording()) {
            Path bundle = cluster.config(1).bundle().folder();
            cluster.stopNode(1);
            List<Path> unsynced = new ArrayList<>(tree(bundle));
            unsynced.remove(bundle.resolve("data/lock"));
            unsynced.addAll(List.of(dir.resolve("a/b"), dir.resolve("a"), dir));

            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            cluster.startNode(1);
            recording.stop();

            recording.dump(dir.resolve("syncs.jfr"));
            Set<String> synced = RecordingFile.readAllEvents(dir.resolve("syncs.jfr")).stream()
                    .map(event -> event.getString("path")).collect(Collectors.toSet());
            unsynced.removeIf(path -> synced.contains(path.toString()));
            assertEquals(List.of(), unsynced);
        }
    }

    @Test
    void aFolderThatAllUsersShareIsReportedAndLeftAsItIs() throws IOException {
        NodeConfig config = NodeConfig
                .load(ClusterFounder.found(dir, LoopbackPorts.specs(1), 1).bundles().getFirst().config());
        Files.setAttribute(Files.createDirectory(config.data()), "unix:mode", 01777);
        Path foreign = Files.setAttribute(Files.writeString(config.data().resolve("foreign"), "x"), "unix:mode", 0644);
        List<String> warnings = new ArrayList<>();

        NodeFiles.secure(config, warnings::add);

        assertEquals("rwxrwxrwx", mode(config.data()));
        assertEquals("rw-r--r--", mode(foreign));
        assertTrue(warnings.getFirst().contains(config.data().toString()), warnings::toString);
    }

    private static void assertPrivate(Path folder) throws IOException {
        assertTrue(Files.exists(folder.resolve("data/anchor")));
        for (Path path : tree(folder)) {
            assertEquals(Files.isDirectory(path) ? "rwx------" : "rw-------", mode(path), path::toString);
        }
    }

    private static String mode(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }

    private static List<Path> tree(Path folder) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.toList();
        }
    }
}
