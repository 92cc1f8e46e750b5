package dev.hawser.testkit;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;

/** Programs that some tests need and that a machine with only Maven and a JDK lacks. {@code .ci/run} installs them. */
public final class Programs {
    private Programs() {}

    /** Finds a program on the PATH, or skips the calling test and says why. */
    public static String findOrSkip(String name) {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator)).map(folder -> Path.of(folder, name))
                .filter(Files::isExecutable).map(Path::toString).findFirst().orElseGet(() -> {
                    String reason = "SKIPPED: a test needs `" + name + "`, which is not on the PATH";
                    System.err.println(reason);
                    return Assumptions.abort(reason);
                });
    }
}
