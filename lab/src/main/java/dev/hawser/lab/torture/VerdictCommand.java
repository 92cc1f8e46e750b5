package dev.hawser.lab.torture;

import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.lab.torture.check.Verdict;
import dev.hawser.lab.torture.history.History;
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
