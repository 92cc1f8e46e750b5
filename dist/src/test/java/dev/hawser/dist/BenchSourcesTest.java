package dev.hawser.dist;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The scripts in bench/ compile their Java as they run. Those in bench/peers need other systems' jars, and are left out. */
class BenchSourcesTest {
    @Test
    void theyStillCompile(@TempDir Path out) throws IOException {
        Path bench = Path.of("../bench");
        ByteArrayOutputStream errors = new ByteArrayOutputStream();
        try (Stream<Path> files = Files.walk(bench)) {
            Stream<String> sources = files.filter(file -> !file.startsWith(bench.resolve("peers"))).map(Path::toString)
                    .filter(name -> name.endsWith(".java"));
            int exit = ToolProvider.getSystemJavaCompiler().run(null, errors, errors,
                    Stream.concat(Stream.of("-proc:none", "-d", out.toString()), sources).toArray(String[]::new));
            assertEquals(0, exit, errors.toString(StandardCharsets.UTF_8));
        }
    }
}
