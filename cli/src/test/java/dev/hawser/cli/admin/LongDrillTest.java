package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.hawser.api.Event;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.client.Profile;
import java.nio.file.Path;
import java.util.List;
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
            String drillsKey = Profile.load(dir.resolve("drill/admin.profile")).key();
            assertNull(real.running(1).engine().directory().unrevoked(drillsKey));
        }
        try (var drill = Vaults.restored(dir.resolve("drill"), 4, 5, 6)) {
            drill.ok("keys rotate --authority");
            Path tenant = dir.resolve("tenant.profile");
            drill.ok("credential create drilled --out " + tenant);
            assertEquals(0, drill.run(tenant, new byte[]{'1'}, "append drilled s").exit());
            drill.ok("keys revoke --node 6");
            drill.ok("keys enrol --node 6");
            drill.ok("node add --host 127.0.0.1 --zone z --port " + Ports.freeBase(1) + " --out " + drill.bundle(7));
            drill.start(7);
            drill.await("the new node has joined", () -> drill.running(7).engine().isCurrent());
            assertEquals(2, drill.running(7).client().withKey(Profile.load(tenant).key())
                    .append("drilled", "s", List.of(Event.json("forwarded", "", "2"))).version());
            drill.ok("export drilled --out " + dir.resolve("export"));
            drill.ok("receipt drilled s 1 --out " + dir.resolve("receipt"));
            drill.ok("archive flush --timeout 60");
            drill.stop(4, 5, 6);

            for (String proof : new String[]{dir.resolve("export").toString(), dir.resolve("receipt").toString(),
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
