package dev.hawser.cli.events;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.StreamAppend;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Terminal;
import dev.hawser.client.HawserClient;
import dev.hawser.client.OutcomeUnknownException;
import dev.hawser.node.http.SeveralAppends;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;

@Command(description = "Make up to 1,000 independent appends, read from standard input as {\"appends\": [{\"stream\", \"expected_version\", \"events\"}]}. Prints a result for each.")
public final class BatchCommand extends TenantCallCommand {
    @Override
    void call(HawserClient client) throws IOException {
        terminal().progress("reading the appends from standard input");
        SeveralAppends body = SeveralAppends.read(terminal().in());
        List<StreamAppend> appends = body.appends();
        Reply.Batch reply;
        try {
            reply = client.appendBatch(tenant, appends);
        } catch (OutcomeUnknownException e) {
            throw CliException.unknown(e.getMessage() + "; repeat the command with " + body.idsOfARepeat());
        }
        wrote("the batch was sent; a repeat with " + body.idsOfARepeat() + " writes none of them twice");
        terminal().println(json()
                ? new String(body.toJson(reply), StandardCharsets.UTF_8)
                : IntStream.range(0, appends.size()).mapToObj(
                        i -> Terminal.printable(appends.get(i).stream() + ": " + describe(reply.results().get(i))))
                        .collect(Collectors.joining("\n")));
        List<ErrorCode> failures = reply.results().stream().filter(Reply.Failure.class::isInstance)
                .map(result -> ((Reply.Failure) result).code()).toList();
        String summary = failures.size() + " of " + appends.size() + " appends did not succeed";
        if (failures.contains(ErrorCode.OUTCOME_UNKNOWN)) {
            throw CliException.unknown(summary + " for certain; repeat the command with " + body.idsOfARepeat());
        } else if (!failures.isEmpty()) {
            throw CliException.failed(summary);
        }
    }

    private static String describe(Reply result) {
        return result instanceof Reply.Failure failure
                ? failure.code().code() + ": " + failure.message()
                : AppendCommand.describe((Reply.Appended) result);
    }
}
