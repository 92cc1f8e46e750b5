package dev.hawser.cli.events;

import dev.hawser.api.Limits;
import dev.hawser.api.StreamHead;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.cli.support.Terminal;
import dev.hawser.client.HawserClient;
import dev.hawser.client.StreamList;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "List a tenant's streams by name, each with its version. It reads no event.")
public final class StreamListCommand extends HawserCommand {
    @Parameters(index = "0", paramLabel = "TENANT", description = "The tenant's name.")
    String tenant = "";

    @Option(names = "--prefix", paramLabel = "TEXT", preprocessor = AnyText.class, description = "Only the names that start with TEXT.")
    String prefix = "";

    @Option(names = "--after", paramLabel = "NAME", preprocessor = AnyText.class, description = "Only the names after this one.")
    @Nullable
    String after;

    @Option(names = "--limit", paramLabel = "N", description = "At most N streams (default: all).")
    long limit = Long.MAX_VALUE;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "How long to keep trying for each page (default: 10).")
    int timeout = 10;

    @Override
    protected void run() throws IOException {
        long left = requireRange("--limit", limit, 1, Long.MAX_VALUE);
        try (HawserClient client = connect(Duration.ofSeconds(requireRange("--timeout", timeout, 1, 86_400)))) {
            CompletableFuture<StreamList> coming = page(client, after, left);
            while (coming != null) {
                StreamList page = coming.join();
                left -= page.streams().size();
                coming = page.next() == null || left == 0 ? null : page(client, page.next(), left);
                for (StreamHead stream : page.streams()) {
                    terminal().printBuffered(json()
                            ? "{\"name\":" + EventText.quote(stream.name()) + ",\"version\":" + stream.version()
                                    + (stream.erased() ? ",\"erased\":true}" : "}")
                            : (stream.erased() ? "erased" : String.valueOf(stream.version())) + "\t"
                                    + Terminal.printable(stream.name()));
                }
            }
        }
    }

    private CompletableFuture<StreamList> page(HawserClient client, @Nullable String from, long left) {
        return client.streamsAsync(tenant, prefix, from, (int) Math.min(left, Limits.PAGE_EVENTS));
    }
}
