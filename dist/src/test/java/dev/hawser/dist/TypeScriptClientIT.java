package dev.hawser.dist;

import dev.hawser.cli.cluster.Ports;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TypeScriptClientIT {
    @TempDir
    static Path dir;

    @BeforeAll
    static void copy() throws Exception {
        NpmProject.copyTo(dir);
    }

    @Test
    void theSourceAndItsTestsAreFormattedAndLinted() throws Exception {
        new Installed(dir.resolve("typescript"), Map.of()).shell("npm run lint", new byte[0]).ok();
    }

    @Test
    void thePackedClientPassesItsTests() throws Exception {
        Installed user = new Installed(Files.createDirectory(dir.resolve("user")),
                Map.of("FIRST_PORT", "" + Ports.freeBase(20), "MANUAL",
                        Installed.HOME.resolve("docs/using/typescript-client.md").toString()));
        try {
            user.shell("../typescript/test/run .", new byte[0]).ok();
        } finally {
            user.killClusters();
        }
    }
}
