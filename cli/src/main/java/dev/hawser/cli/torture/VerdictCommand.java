package dev.hawser.cli.torture;

import dev.hawser.cli.CliException;
import dev.hawser.cli.HawserCommand;
import dev.hawser.cli.torture.check.Verdict;
import dev.hawser.cli.torture.history.History;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A command that ends by judging history files. */
abstract class VerdictCommand extends HawserCommand {
    /** Prints the verdict, and returns whether it is a pass. */
    final boolean judge(List<Path> files, Duration skew) throws IOException {
        terminal().progress("checking the history");
        Verdict verdict = Verdict.of(History.read(files), skew);
        print(verdict, verdict.text());
        if (!verdict.passed()) {
            exitFailed();
        }
        return verdict.passed();
    }

    static void require(boolean condition, String problem) {
        if (!condition) {
            throw CliException.usage(problem);
        }
    }
}
