package dev.hawser.cli.events;

import dev.hawser.cli.support.HawserCommand;
import dev.hawser.client.HawserClient;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that makes one call on a tenant's data. */
abstract class TenantCallCommand extends HawserCommand {
    @Parameters(index = "0", paramLabel = "TENANT", description = "The tenant's name.")
    String tenant = "";

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "How long to keep trying (default: 10).")
    int timeout = 10;

    abstract void call(HawserClient client) throws IOException;

    @Override
    protected void run() throws IOException {
        try (HawserClient client = connect(Duration.ofSeconds(requireRange("--timeout", timeout, 1, 86_400)))) {
            call(client);
        }
    }
}
