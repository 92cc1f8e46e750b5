package dev.hawser.cli.events;

import dev.hawser.api.Reply;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.HawserClient;
import dev.hawser.client.OutcomeUnknownException;
import dev.hawser.node.http.SeveralAppends;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

@Command(description = "Append to up to 100 streams of one shard, all or none. Reads {\"appends\": [{\"stream\", \"expected_version\", \"events\"}]} from standard input.")
public final class AtomicCommand extends TenantCallCommand {
    @Override
    void call(HawserClient client) throws IOException {
        terminal().progress("reading the appends from standard input");
        SeveralAppends body = SeveralAppends.read(terminal().in());
        Reply.Atomic done;
        try {
            done = client.appendAtomic(tenant, body.appends());
        } catch (OutcomeUnknownException e) {
            throw CliException.unknown(e.getMessage() + "; repeat the command with " + body.idsOfARepeat());
        }
        wrote("the events are stored; a repeat with " + body.idsOfARepeat() + " writes nothing more");
        terminal().println(json()
                ? new String(body.toJson(done), StandardCharsets.UTF_8)
                : (done.duplicate() ? "already there as versions " : "versions ")
                        + done.versions().stream().map(String::valueOf).collect(Collectors.joining(" ")) + ", token "
                        + done.token());
    }
}
