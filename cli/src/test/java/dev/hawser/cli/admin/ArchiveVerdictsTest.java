package dev.hawser.cli.admin;

import static dev.hawser.cli.admin.Vaults.append;
import static dev.hawser.cli.admin.Vaults.archiving;
import static dev.hawser.cli.admin.Vaults.files;
import static dev.hawser.cli.admin.Vaults.flush;
import static dev.hawser.cli.admin.Vaults.restore;
import static dev.hawser.cli.admin.Vaults.restored;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.cli.cluster.Ports;
import dev.hawser.client.Profile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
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

    @Test
    void checksAreDividedByShardAndGoOnFromEarlierOnes() throws Exception {
        Path vault = dir.resolve("vault");
        Path report = dir.resolve("report.json");
        try (var cluster = archiving(dir, 1, Map.of())) {
            cluster.ok("tenant create acme");
            append(cluster, 'a');
            flush(cluster);
            Predicate<Path> holdsBodies = file -> file.toString().matches(".*/shards/0/\\w+-1");
            Path older = files(vault).stream().filter(holdsBodies).findFirst().orElseThrow();
            // As PowerShell redirects it.
            Files.writeString(report, "\ufeff" + cluster.ok("archive verify --part 1/2 --json").out(),
                    StandardCharsets.UTF_16LE);
            append(cluster, 'b');
            flush(cluster);
            Path newer = files(vault).stream().filter(holdsBodies.and(file -> !file.equals(older))).findFirst()
                    .orElseThrow();

            Files.writeString(older, "spoilt");
            cluster.refused("archive verify --part 1/2", older.getFileName().toString());
            assertTrue(cluster.ok("archive verify --part 2/2").out().contains("0 events"));
            assertTrue(cluster.ok("archive verify --since " + report).out().contains("2 events"));
            Files.writeString(newer, "spoilt");
            cluster.refused("archive verify --since " + report, newer.getFileName().toString());

            Files.writeString(report, cluster.ok("archive verify --quick --json").out());
            assertTrue(cluster.run("archive verify --since " + report).err().contains("a run with --quick"));
            assertTrue(cluster.run("archive verify --since " + older).err().contains("is not the output of"));
            assertTrue(cluster.run("archive verify --part 3/2").err().contains("from 1 to N"));
        }
    }

    @Test
    void aPlaceThatLacksWhatTheClusterHasTrimmedDoesNotVerify() throws Exception {
        Path vault = dir.resolve("vault");
        Path whole = dir.resolve("whole");
        try (var cluster = archiving(dir, 1, Map.of("local-retention", "1MiB"))) {
            cluster.ok("tenant create acme");
            append(cluster, new byte[1]);
            flush(cluster);
            List<Path> copied = files(vault);
            Vaults.trimPastWhatIsArchived(cluster);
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
        Path service = dir.resolve("service.profile");
        try (var cluster = archiving(dir, 1, Map.of())) {
            flush(cluster);
            Vaults.copy(vault, noTenant);
            List<Path> early = files(noTenant);
            cluster.ok("tenant create acme");
            append(cluster, new byte[1]);
            cluster.ok("receipt acme s 1 --out " + receipt);
            cluster.refused("receipt acme s 1 --out " + cluster.profile, "already exists");
            cluster.ok("credential create acme --out " + service);
            Path colleague = Files.copy(cluster.profile, dir.resolve("colleague.profile"));
            flush(cluster);
            Vaults.copy(vault, beforeTheRotation);
            Vaults.copy(vault, noTenant);
            for (Path file : files(noTenant)) {
                if (!early.contains(file) && file.toString().contains("/directory/")) {
                    Files.delete(file);
                }
            }
            cluster.refused("archive verify " + noTenant + " --expect " + receipt, "proves tenant acme");

            Path export = dir.resolve("export");
            cluster.ok("export acme --out " + export);
            byte[] exported = Files.readAllBytes(export);
            cluster.ok("keys rotate --all");
            // An export that was interrupted before the rotation, or inside its head, starts again.
            for (int kept : List.of(exported.length - 1, 40)) {
                Files.delete(export);
                Files.write(dir.resolve("export.partial"), Arrays.copyOf(exported, kept));
                cluster.ok("export acme --out " + export);
                cluster.ok("verify " + export);
            }
            String doubted = restore(beforeTheRotation, dir.resolve("doubted"), 3) + " --replace-running";
            cluster.refused(doubted, "--accept-retired-keys");
            cluster.refused("archive verify " + beforeTheRotation, "retired keys signed the end");
            cluster.ok(doubted + " --accept-retired-keys");

            cluster.stop(3);
            assertNotEquals(0, cluster.run("keys rotate --authority").exit());
            flush(cluster);
            Vaults.copy(vault, insideIt);
            cluster.start(3);
            cluster.awaitAtRest();
            cluster.ok("keys rotate --authority");
            assertEquals(0, cluster.run(colleague, new byte[0], "trust refresh " + service).exit());
            assertEquals(Profile.load(cluster.profile).roots(), Profile.load(service).roots());

            // The service hears of more versions than the restore will have.
            for (int order = 0; order < 8; order++) {
                cluster.ok("tenant create lost-" + order);
            }
            cluster.ok("trust refresh " + service);
            cluster.ok(restore(insideIt, dir.resolve("bundles"), 3) + " --accept-retired-keys --replace-running");
        }
        try (var restored = restored(dir.resolve("bundles"), 4, 5, 6)) {
            restored.ok("tenant create later");
            restored.ok("receipt acme s 1");
            restored.ok("trust refresh " + service);
            assertEquals(0, restored.run(service, new byte[0], "read acme s").exit());
            Files.writeString(service,
                    Files.readString(service).replaceFirst("key-floor = 4 .*", "key-floor = 4 removed"));
            restored.refused("trust refresh " + service, "knows as retired the keys that node 4 may use");
            restored.ok("node add --host 127.0.0.1 --zone z --port " + Ports.freeBase(1) + " --out "
                    + dir.resolve("added"));
        }
    }

    @Test
    void aDrillPassesForNoOtherClusterAndItsReadersMissNothingOfTheNext() throws Exception {
        Path vault = dir.resolve("vault");
        Path copy = dir.resolve("copy");
        Path root = dir.resolve("old/trust.root");
        Path receipt = dir.resolve("receipt");
        try (var cluster = archiving(dir, 1, Map.of())) {
            cluster.ok("tenant create acme");
            append(cluster, 'a');
            flush(cluster);
            Vaults.copy(vault, copy);
            append(cluster, 'b');
            flush(cluster);
            cluster.ok("trust export --out " + dir.resolve("old"));
            cluster.stop(1, 2, 3);

            cluster.ok(restore(copy, dir.resolve("drill"), 1));
            Vaults.copy(vault, copy);
            cluster.ok(restore(copy, dir.resolve("next"), 1) + " --era 0");
            cluster.ok(restore(vault, dir.resolve("real"), 1));
            // The files from before a restore serve for the one after it.
            cluster.ok(restore(vault, dir.resolve("again"), 1));
        }
        String cursor;
        try (var drill = restored(dir.resolve("drill"), 4)) {
            for (int event = 0; event < 10; event++) {
                append(drill, 'd');
            }
            cursor = drill.ok("read acme --json").json().get("cursor").asText();
            drill.ok("receipt acme s 2 --out " + receipt);
            drill.refused("verify " + receipt + " --trust " + dir.resolve("real/trust.root"),
                    "not the one that the trust root names");
            // Nor does a root from when shards had more members than now refuse what is newer.
            drill.ok("verify " + receipt + " --trust "
                    + Files.writeString(root, "shard-signers = 2\n", StandardOpenOption.APPEND));

            for (String other : List.of("old", "real")) {
                Path astray = dir.resolve(other + "-astray.profile");
                Profile.load(dir.resolve(other + "/admin.profile")).withSeeds(Profile.load(drill.profile).seeds())
                        .save(astray);
                OperatedCluster.Ran read = drill.run(astray, new byte[0], "read acme s");
                assertTrue(read.exit() == 1 && read.err().contains("authority"), read::toString);
            }
        }
        try (var next = restored(dir.resolve("next"), 4)) {
            next.refused("read acme --cursor " + cursor, "a restore lost");
            assertEquals("ab", next.ok("read acme --raw --accept-loss --cursor " + cursor).out());
        }
    }

    /** See compat/README.md. */
    @Test
    void anArchiveOfFormat3IsRestoredWhole() throws Exception {
        assertEquals(0, new ProcessBuilder("tar", "-xzf", "../compat/archive-3-with-test-keys.tar.gz", "-C",
                dir.toString()).start().waitFor());
        try (var lost = new OperatedCluster(dir, 1, 0)) {
            lost.ok(restore(dir.resolve("archive"), dir.resolve("bundles"), 3) + " --expect "
                    + dir.resolve("globex.export"));
        }
        try (var restored = restored(dir.resolve("bundles"), 8, 9, 10)) {
            for (String tenant : List.of("acme", "globex")) {
                assertEquals("\"founded\"\"rotated\"\"moved\"\"restored\"",
                        restored.ok("read " + tenant + " s --raw").out());
            }
            append(restored, new byte[1]);
            flush(restored);
            assertEquals(9, restored.ok("archive verify --json").json().get("events").asInt());
        }
    }
}
