package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** What {@code archive verify} and {@code cluster restore} take, and what they refuse. */
@ExtendWith(ShortWaits.class)
@Timeout(240)
class ArchiveVerdictsTest {
    @TempDir
    Path dir;

    private String restore(Path archive, String out) throws IOException {
        return "cluster restore --accept-loss --archive " + archive + " --inventory " + Vaults.inventory(dir)
                + " --set memory=32MiB --out " + dir.resolve(out);
    }

    private static void append(OperatedCluster cluster, byte[] data) {
        OperatedCluster.Ran appended = cluster.run(cluster.profile, data, "append acme s --format binary");
        assertEquals(0, appended.exit(), appended::toString);
    }

    private static List<Path> files(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(Files::isRegularFile).toList();
        }
    }

    @Test
    void aPlaceThatLacksWhatTheClusterHasTrimmedDoesNotVerify() throws Exception {
        Path vault = dir.resolve("vault");
        Path whole = dir.resolve("whole");
        try (var cluster = new OperatedCluster(dir.resolve("old"), 3, 1, Map.of("local-retention", "1MiB"))) {
            cluster.ok("archive set " + vault);
            cluster.ok("tenant create acme");
            append(cluster, new byte[1]);
            cluster.ok("archive flush --timeout 60");
            List<Path> copied = files(vault);
            long archived = cluster.ok("archive status --json").json().get("archived_entries").asLong();
            cluster.await("every node has trimmed more than the copy has", () -> {
                append(cluster, new byte[500_000]);
                cluster.ok("archive flush --timeout 60");
                return Stream.of(1, 2, 3)
                        .allMatch(node -> cluster.running(node).engine().store().trims().trimmed(0) > archived);
            });
            Vaults.copy(vault, whole);

            for (Path file : files(vault)) {
                if (!copied.contains(file) && !file.toString().contains("/directory/")) {
                    Files.deleteIfExists(file);
                }
            }
            cluster.refused("archive verify", "the cluster has archived shard 0 through entry");
            Vaults.copy(whole, vault);
            assertTrue(cluster.ok("archive verify " + vault).out().contains("all that the cluster has archived"));
        }
    }

    @Test
    void aProvenTenantRetiredKeysAndHalfARotationAreEachJudged() throws Exception {
        Path vault = dir.resolve("vault");
        Path beforeTheRotation = dir.resolve("before");
        Path insideIt = dir.resolve("inside");
        Path noTenant = dir.resolve("no-tenant");
        Path receipt = dir.resolve("receipt");
        try (var cluster = new OperatedCluster(dir.resolve("old"), 3, 1, Map.of())) {
            cluster.ok("archive set " + vault);
            cluster.ok("archive flush --timeout 60");
            Vaults.copy(vault, noTenant);
            List<Path> early = files(noTenant);
            cluster.ok("tenant create acme");
            append(cluster, new byte[1]);
            cluster.ok("receipt acme s 1 --out " + receipt);
            cluster.ok("archive flush --timeout 60");
            Vaults.copy(vault, beforeTheRotation);
            Vaults.copy(vault, noTenant);
            for (Path file : files(noTenant)) {
                if (!early.contains(file) && file.toString().contains("/directory/")) {
                    Files.delete(file);
                }
            }
            cluster.refused("archive verify " + noTenant + " --expect " + receipt, "proves tenant acme");

            cluster.ok("keys rotate --all");
            cluster.refused(restore(beforeTheRotation, "doubted"), "--accept-retired-keys");
            cluster.ok(restore(beforeTheRotation, "doubted") + " --accept-retired-keys");

            cluster.stop(3);
            assertNotEquals(0, cluster.run("keys rotate --authority").exit());
            cluster.ok("archive flush --timeout 60");
            Vaults.copy(vault, insideIt);
            cluster.start(3);
            cluster.awaitAtRest();
            cluster.ok("keys rotate --authority");
            cluster.ok(restore(insideIt, "bundles") + " --accept-retired-keys");
        }
        try (var restored = new OperatedCluster(dir.resolve("bundles"), 3, 0)) {
            restored.start(4, 5, 6);
            restored.awaitSaying("is healthy");
            restored.ok("tenant create later");
            restored.ok("receipt acme s 1");
        }
    }

    /** See compat/README.md. */
    @Test
    void anArchiveOfFormat3IsRestoredWhole() throws Exception {
        assertEquals(0, new ProcessBuilder("tar", "-xzf", "../compat/archive-3-with-test-keys.tar.gz", "-C",
                dir.toString()).start().waitFor());
        try (var lost = new OperatedCluster(dir, 1, 0)) {
            lost.ok(restore(dir.resolve("archive"), "bundles") + " --expect " + dir.resolve("globex.export"));
        }
        try (var restored = new OperatedCluster(dir.resolve("bundles"), 3, 0)) {
            restored.start(8, 9, 10);
            restored.awaitSaying("is healthy");
            for (String tenant : List.of("acme", "globex")) {
                assertEquals("\"founded\"\"rotated\"\"moved\"\"restored\"",
                        restored.ok("read " + tenant + " s --raw").out());
            }
            append(restored, new byte[1]);
            restored.ok("archive flush --timeout 60");
            assertEquals(9, restored.ok("archive verify --json").json().get("events").asInt());
        }
    }
}
