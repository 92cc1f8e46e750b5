package dev.hawser.testkit;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;

/** Programs that some tests need and that a machine with only Maven and a JDK lacks. {@code .ci/run} installs them. */
public final class Programs {
    private Programs() {}

    /** Finds a program on the PATH, or skips the calling test and says why. */
    public static String findOrSkip(String name) {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator)).map(folder -> Path.of(folder, name))
                .filter(Files::isExecutable).map(Path::toString).findFirst()
                .orElseGet(() -> skip("`" + name + "`, which is not on the PATH"));
    }

    /** Makes the C library give this process its errors in German, or skips the calling test. */
    public static ProcessBuilder inGermanOrSkip(ProcessBuilder process) {
        if (!Files.exists(Path.of("/usr/share/locale/de/LC_MESSAGES/libc.mo"))) {
            return skip("the C library's translations (Debian: libc-l10n)");
        }
        process.environment().putAll(Map.of("LC_ALL", "C.UTF-8", "LANGUAGE", "de"));
        return process;
    }

    @SuppressWarnings("TypeParameterUnusedInFormals") // It never returns.
    private static <T> T skip(String need) {
        String reason = "SKIPPED: a test needs " + need;
        System.err.println(reason);
        return Assumptions.abort(reason);
    }
}
