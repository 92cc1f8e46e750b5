package dev.hawser.cli.events;

import dev.hawser.cli.support.HawserCommand;
import dev.hawser.client.HawserClient;
import dev.hawser.client.TenantUsage;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Show how many events and bytes a tenant has appended, and how many are stored. Any credential that may read it will do.")
public final class UsageCommand extends HawserCommand {
    @Parameters(index = "0", paramLabel = "TENANT", description = "The tenant's name.")
    String tenant = "";

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "How long to keep trying (default: 10).")
    int timeout = 10;

    @Override
    protected void run() throws IOException {
        try (HawserClient client = connect(Duration.ofSeconds(requireRange("--timeout", timeout, 1, 86_400)))) {
            TenantUsage usage = client.usage(tenant);
            print(usage, "Events: " + usage.eventsAppended() + " appended, " + usage.eventsStored() + " stored\n"
                    + "Bytes: " + usage.bytesAppended() + " appended, " + usage.bytesStored() + " stored");
        }
    }
}
