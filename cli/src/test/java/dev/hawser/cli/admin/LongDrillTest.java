package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** A drill can be operated as any cluster can, and stays a drill. */
@ExtendWith(ShortWaits.class)
class LongDrillTest {
    @TempDir
    Path dir;

    @Test
    void itRotatesItsAuthorityAndIsNeverRestoredAsTheRealCluster() throws Exception {
        Path copy = dir.resolve("copy");
        try (var real = Vaults.archiving(dir, 1, Map.of())) {
            real.ok("tenant create drilled");
            real.ok("archive flush --timeout 60");
            Vaults.copy(dir.resolve("vault"), copy);
            real.ok(Vaults.restore(copy, dir.resolve("drill"), 3) + " --drill");
        }
        try (var drill = Vaults.restored(dir.resolve("drill"), 4, 5, 6)) {
            drill.ok("keys rotate --authority");
            Path tenant = dir.resolve("tenant.profile");
            drill.ok("credential create drilled --out " + tenant);
            assertEquals(0, drill.run(tenant, new byte[]{'1'}, "append drilled s").exit());
            drill.ok("receipt drilled s 1 --out " + dir.resolve("receipt"));
            drill.ok("archive flush --timeout 60");
            drill.stop(4, 5, 6);

            for (String proof : new String[]{dir.resolve("receipt").toString(),
                    "--data " + drill.bundle(4).resolve("data")}) {
                drill.ok("verify " + proof + " --trust " + dir.resolve("drill/trust.root"));
                drill.refused("verify " + proof + " --trust " + dir.resolve("old/trust.root"), "from a restore drill");
            }
            String again = Vaults.restore(copy, dir.resolve("again"), 3);
            drill.refused(again, "a drill has written to this archive");
            drill.ok(again + " --drill");
        }
    }
}
