package dev.hawser.dist;

import dev.hawser.testkit.Programs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** The checkout's folder {@code typescript}, copied to a test's own and given its locked tools. */
final class NpmProject {
    private NpmProject() {}

    static void copyTo(Path dir) throws IOException, InterruptedException {
        Programs.findOrSkip("npm");
        new Installed(dir, Map.of("CHECKOUT", Path.of("..").toAbsolutePath().toString())).shell("""
                tar -c -C "$CHECKOUT" --exclude node_modules --exclude typescript/lib typescript | tar -x
                cd typescript
                npm ci --prefer-offline --no-audit --no-fund --ignore-scripts
                """, new byte[0]).ok();
    }
}
