package dev.hawser.cli.admin;

import dev.hawser.admin.Deadline;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The option of a command that is not done until the cluster has carried out its order. */
final class Patience {
    @Option(names = "--timeout", paramLabel = "SECONDS", defaultValue = "600", description = "Stop waiting after this long (default: ${DEFAULT-VALUE}). The work goes on.")
    int seconds;

    Deadline deadline() {
        AdminCommand.requireUsage(seconds > 0, "--timeout must be at least 1");
        return new Deadline(Duration.ofSeconds(seconds));
    }
}
