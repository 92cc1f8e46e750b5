package dev.hawser.cli.admin;

import static dev.hawser.cli.admin.Vaults.append;
import static dev.hawser.cli.admin.Vaults.archiving;
import static dev.hawser.cli.admin.Vaults.flush;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** What the command does to a folder, and when it refuses. */
@ExtendWith(ShortWaits.class)
@Timeout(300)
class ArchivePurgeTest {
    private static final String SECRET = "jane-doe-of-elm-street";
    private static final String PURGE = "archive purge --timeout 120";

    @TempDir
    Path dir;

    @Test
    void neighboursAreReadMovedAndRestoredAfterAPurge() throws Exception {
        Path vault = dir.resolve("vault");
        Path next = dir.resolve("next");
        Path backup = dir.resolve("backup");
        try (var cluster = archiving(dir, 1, Map.of())) {
            assertTrue(cluster.ok(PURGE).out().contains("nothing to purge"));
            writeAndDelete(cluster);
            Vaults.copy(vault, next);
            Vaults.copy(vault, backup);
            cluster.ok(PURGE);
            assertEquals(List.of(), withSecret(vault));
            assertReads(cluster, "12", 1, 2, 3);
            cluster.ok("archive verify");

            cluster.ok("archive set " + next);
            assertReads(cluster, "12", 1, 2, 3);
            Vaults.copy(vault, next);
            assertTrue(cluster.ok("erasure list leaver").out().contains(" hidden "));
            cluster.refused(PURGE, "--done");
            assertTrue(cluster.ok("erasure list leaver").out().contains(" hidden "));
            cluster.ok("archive set " + next + " --done");
            cluster.ok(PURGE);
            assertTrue(cluster.ok("erasure list leaver").out().contains(" gone "));
            assertEquals(List.of(), withSecret(next));
            Vaults.copy(backup, next);
            assertNotEquals(List.of(), withSecret(next));
            assertTrue(cluster.ok("erasure list leaver").out().contains(" hidden "));
            cluster.ok(PURGE);
            assertEquals(List.of(), withSecret(next));
            append(cluster, '3');
            assertReads(cluster, "123", 1, 2, 3);
            cluster.ok("export acme --out " + dir.resolve("acme.export"));
            flush(cluster);
            assertTrue(cluster.ok("erasure list leaver").out().contains(" gone "));
            cluster.stop(1, 2, 3);
            cluster.ok(Vaults.restore(next, dir.resolve("bundles"), 3) + " --expect " + dir.resolve("acme.export"));
        }
        try (var restored = Vaults.restored(dir.resolve("bundles"), 4, 5, 6)) {
            restored.ok(PURGE);
            assertReads(restored, "123", 4, 5, 6);
            restored.ok("archive verify");
        }
    }

    @Test
    void theStoreIsLeftAloneWhileTheNodesHaveTheOnlySoundCopy() throws Exception {
        try (var cluster = archiving(dir, 1, Map.of())) {
            writeAndDelete(cluster);
            Path damaged = withSecret(dir.resolve("vault")).stream().filter(file -> file.toString().endsWith("-1"))
                    .findFirst().orElseThrow();
            byte[] zeros = new byte[(int) Files.size(damaged)];
            Files.delete(damaged);
            Files.write(damaged, zeros);
            List<Path> before = Vaults.files(damaged.getParent());

            cluster.refused("archive purge --timeout 20", "the archive is not purged yet");
            assertTrue(before.stream().allMatch(Files::exists));

            Files.delete(damaged);
            cluster.ok(PURGE);
            assertEquals(List.of(), withSecret(dir.resolve("vault")));
            assertReads(cluster, "12", 1, 2, 3);
        }
    }

    @Test
    void aNodeThatIsAwayIsNamedAndBringsNothingBack() throws Exception {
        try (var cluster = archiving(dir, 1, Map.of())) {
            writeAndDelete(cluster);
            cluster.stop(3);
            cluster.refused(PURGE, "node 3 may still hold removed events");
            assertEquals(List.of(), withSecret(dir.resolve("vault")));

            cluster.start(3);
            cluster.awaitAtRest();
            assertTrue(cluster.ok("erasure list leaver").out().contains(" hidden "));
            cluster.ok(PURGE);
            assertEquals(List.of(), withSecret(dir.resolve("vault")));
            assertReads(cluster, "12", 1, 2, 3);
        }
    }

    @Test
    void neitherADrillNorAClusterThatWasRestoredElsewhereMayPurge() throws Exception {
        Path vault = dir.resolve("vault");
        Path copy = dir.resolve("copy");
        try (var cluster = archiving(dir, 1, Map.of())) {
            writeAndDelete(cluster);
            Vaults.copy(vault, copy);
            cluster.ok(Vaults.restore(copy, dir.resolve("drill"), 1).replace("--accept-loss", "--drill"));
            try (var drill = Vaults.restored(dir.resolve("drill"), 4)) {
                drill.refused(PURGE, "a drill cannot purge");
            }
            Vaults.copy(copy, vault);
            cluster.refused(PURGE, "only that one may purge it");

            String era = cluster.run(PURGE).err().replaceFirst("(?s).* eras/(\\w{16}) out of the archive.*", "$1");
            for (Path file : Vaults.files(vault)) {
                if (file.toString().matches(".*/(genesis|eras)/" + era + ".*")) {
                    Files.delete(file);
                }
            }
            cluster.ok(PURGE);
            assertReads(cluster, "12", 1, 2, 3);
        }
    }

    private void writeAndDelete(OperatedCluster cluster) throws Exception {
        cluster.ok("tenant create acme");
        cluster.ok("tenant create leaver");
        for (char data : new char[]{'1', '2'}) {
            append(cluster, data);
            assertEquals(0, cluster.run(cluster.profile, SECRET.getBytes(StandardCharsets.UTF_8),
                    "append leaver s --format binary --id " + SECRET + data).exit());
            flush(cluster);
        }
        cluster.ok("tenant delete leaver --yes");
        flush(cluster);
        assertNotEquals(List.of(), withSecret(dir.resolve("vault")));
    }

    private static List<Path> withSecret(Path folder) throws IOException {
        List<Path> found = new ArrayList<>();
        for (Path file : Vaults.files(folder)) {
            if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(SECRET)) {
                found.add(file);
            }
        }
        return found;
    }

    private static void assertReads(OperatedCluster cluster, String expected, int... nodes) {
        for (int node : nodes) {
            assertEquals(expected, cluster.ok("read acme s --raw --node " + node).out());
            assertEquals(expected, cluster.ok("read acme --raw --node " + node).out());
        }
    }
}
