package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertAll;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** What an earlier check, an earlier place or an earlier era's files show is no word on the archive of today. */
@ExtendWith(ShortWaits.class)
@Timeout(240)
class OtherPlacesTest {
    @TempDir
    Path dir;

    @Test
    void neitherTheOldPlaceNorItsCheckStandsForTheNewOne() throws Exception {
        Path vault = dir.resolve("vault");
        Path next = dir.resolve("next");
        Path report = dir.resolve("report.json");
        Path receipt = dir.resolve("receipt");
        try (var cluster = Vaults.archiving(dir, 1, Map.of())) {
            cluster.ok("tenant create acme");
            Vaults.append(cluster, 'a');
            cluster.ok("receipt acme s 1 --out " + receipt);
            Vaults.flush(cluster);
            Files.writeString(report, cluster.ok("archive verify --json").out());
            Vaults.copy(vault, next);
            cluster.ok("archive set " + next);
            cluster.await("the old place says so",
                    () -> cluster.run("archive verify " + vault).err().contains("has moved to " + next));
            cluster.stop(1, 2, 3);

            Path bodies = Vaults.files(next).stream().filter(file -> file.toString().matches(".*/shards/0/\\w+-1"))
                    .findFirst().orElseThrow();
            Files.delete(bodies);
            String lost = bodies.getFileName().toString();
            Path padded = Files.writeString(dir.resolve("padded"),
                    Files.readString(receipt) + " ".repeat(32 << 20) + "{}");
            Path alias = Files.createSymbolicLink(dir.resolve("alias"), next);
            assertAll(() -> cluster.refused("archive verify " + next + " --since " + report, lost),
                    () -> cluster.refused("archive verify " + next + " --quick --expect " + receipt, lost),
                    () -> cluster.refused("verify " + padded, "longer than any receipt"),
                    () -> cluster.refused(Vaults.restore(vault, dir.resolve("unmade"), 1), "has moved to"),
                    () -> cluster.refused(Vaults.restore(alias, dir.resolve("drill"), 1) + " --drill",
                            "a drill would write to it"));
        }
    }

    @Test
    void theFilesOfTheEraBeforeRestoreNothingBesideTheRunningOne() throws Exception {
        Path vault = dir.resolve("vault");
        try (var old = Vaults.archiving(dir, 1, Map.of())) {
            Vaults.flush(old);
            old.stop(1, 2, 3);
            old.ok(Vaults.restore(vault, dir.resolve("bundles"), 1));
            try (var restored = Vaults.restored(dir.resolve("bundles"), 4)) {
                Vaults.flush(restored);
                String again = Vaults.restore(vault, dir.resolve("again"), 1);
                old.refused(again, "still answers");
                old.refused(again + " --era 0", "still answers");
            }
        }
    }
}
