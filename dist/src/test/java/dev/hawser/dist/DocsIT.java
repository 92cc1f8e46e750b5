package dev.hawser.dist;

import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.hawser.cli.cluster.Ports;
import dev.hawser.testkit.Programs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs each page's {@code sh} blocks, in order, in one shell. Only the ports are changed, to free ones. */
class DocsIT {
    private static final Pattern BLOCK = Pattern.compile("(?ms)^```sh\n(.*?)^```");
    private static final Pattern PORT = Pattern.compile("\\b74([0-9]{2})\\b");

    @ParameterizedTest
    @ValueSource(strings = {"start.md", "using/cli.md", "using/http.md", "concepts/proofs.md", "operating/archive.md"})
    void theExamplesRun(String page, @TempDir Path dir) throws Exception {
        String script = BLOCK.matcher(Files.readString(Installed.HOME.resolve("docs").resolve(page))).results()
                .map(block -> block.group(1)).collect(Collectors.joining());
        assertFalse(script.isEmpty());
        if (script.contains("curl ")) {
            Programs.findOrSkip("curl");
        }
        int base = Ports.freeBase(10);
        Installed hawser = new Installed(dir, Map.of());
        try {
            hawser.shell(
                    "set -x\n" + PORT.matcher(script).replaceAll(port -> "" + (base + Integer.parseInt(port.group(1)))),
                    new byte[0]).ok();
        } finally {
            hawser.killClusters();
        }
    }
}
