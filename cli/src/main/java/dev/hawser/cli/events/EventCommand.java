package dev.hawser.cli.events;

import dev.hawser.api.StoredEvent;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.HawserClient;
import dev.hawser.node.http.EventJson;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Print a stream's event with a given id, or exit with 1 and not_found. It is as fresh as a read.")
public final class EventCommand extends TenantCallCommand {
    @Parameters(index = "1", paramLabel = "STREAM", description = "The stream's name.")
    String stream = "";

    @Parameters(index = "2", paramLabel = "ID", description = "The event's id.")
    String id = "";

    @Option(names = "--token", paramLabel = "T", description = "A commit token: see that append, or something later.")
    @Nullable
    String token;

    @Override
    void call(HawserClient client) {
        StoredEvent found = client.event(tenant, stream, id, token == null ? null : token.strip())
                .orElseThrow(() -> CliException.notFound("the stream has no event with the id " + EventText.quote(id)));
        terminal().println(json() ? EventJson.line(found) : EventText.plain(found, false));
    }
}
