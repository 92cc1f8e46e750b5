package dev.hawser.cli.events;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.Times;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.Events;
import dev.hawser.client.HawserClient;
import dev.hawser.client.OutcomeUnknownException;
import dev.hawser.client.text.ByteOrderMark;
import dev.hawser.client.text.JsonText;
import dev.hawser.wire.WireReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Append one event, read from standard input. Prints its version and commit token.")
public final class AppendCommand extends TenantCallCommand {
    enum Format {
        AUTO, JSON, BINARY
    }

    @Parameters(index = "1", paramLabel = "STREAM", description = "The stream's name. It need not exist yet.")
    String stream = "";

    @Option(names = "--id", paramLabel = "ID", preprocessor = AnyText.class, description = "The event's id. A repeat with the same id writes nothing (default: a new id).")
    @Nullable
    String id;

    @Option(names = "--type", paramLabel = "TYPE", preprocessor = AnyText.class, description = "The event's type (default: none).")
    String type = "";

    @Option(names = "--metadata", paramLabel = "JSON", preprocessor = AnyText.class, description = "A JSON object of up to 16 KiB, kept with the event. A repeat may have other metadata.")
    @Nullable
    String metadata;

    @Option(names = "--expect", paramLabel = "V", description = "Append only if the stream is at version V; 0 is empty.")
    @Nullable
    Long expect;

    @Option(names = "--format", paramLabel = "F", description = "json, binary, or auto: JSON if it is one JSON value (default: auto).")
    Format format = Format.AUTO;

    @Option(names = "--occurred-at", paramLabel = "TIME", description = "When the event happened, such as 2026-03-01T09:30:00Z (default: when it is appended).")
    @Nullable
    String occurredAt;

    @Override
    protected void run() throws IOException {
        if (expect != null && (expect < 0 || expect >= WireReader.MAX_NUMBER)) {
            throw CliException.usage("--expect must be a version, or 0 for an empty stream, not " + expect);
        }
        super.run();
    }

    @Override
    void call(HawserClient client) throws IOException {
        Event event = withOptions(event());
        Reply.Appended done;
        try {
            done = client.append(tenant, stream, Objects.requireNonNullElse(expect, Request.Append.ANY_VERSION),
                    List.of(event));
        } catch (OutcomeUnknownException e) {
            throw CliException.unknown(e.getMessage() + "; repeat the command with --id " + event.id()
                    + ", which writes the event at most once");
        }
        wrote("the event is stored; repeat the command with --id " + event.id() + ", which writes nothing more");
        terminal().println(json()
                ? "{\"version\":" + done.version() + ",\"token\":\"" + done.token() + "\",\"duplicate\":"
                        + done.duplicate() + ",\"written\":" + done.written() + ",\"id\":"
                        + EventText.quote(event.id()) + "}"
                : describe(done));
    }

    static String describe(Reply.Appended done) {
        return (done.duplicate() ? "already there as version " : "version ") + done.version() + ", token "
                + done.token();
    }

    private Event withOptions(Event event) {
        try {
            return event.withMetadata(metadata)
                    .withOccurredAt(occurredAt == null ? null : Times.parse("--occurred-at", occurredAt));
        } catch (IllegalArgumentException e) {
            throw CliException.of(ErrorCode.BAD_REQUEST, String.valueOf(e.getMessage()));
        }
    }

    private Event event() throws IOException {
        terminal().progress("reading the event from standard input");
        byte[] data = terminal().in().readNBytes(Limits.APPEND_BYTES + ByteOrderMark.BYTES + 1);
        byte[] value = format == Format.BINARY ? data : Arrays.copyOfRange(data, ByteOrderMark.end(data), data.length);
        if (value.length > Limits.APPEND_BYTES) {
            throw CliException.of(ErrorCode.TOO_LARGE,
                    "the event is too large: an append holds at most " + Limits.APPEND_BYTES + " bytes of data");
        }
        String eventId = id == null ? Events.newId() : id;
        if (format == Format.BINARY) {
            return Event.binary(eventId, type, data);
        }
        if (data.length == 0) {
            throw CliException.usage("standard input is empty; pipe the event in, or pass --format binary"
                    + " for an event without data");
        }
        String problem = JsonText.problem(value);
        if (problem == null) {
            return new Event(eventId, type, value, true);
        }
        // An event cannot be taken back, so what looks like a slip in JSON is not stored as bytes unasked.
        if (format == Format.JSON || Payloads.beginsLikeJson(data)) {
            throw CliException.of(ErrorCode.BAD_REQUEST,
                    "the event is not valid JSON: " + problem + "; to store it as it is, pass --format binary");
        }
        return Event.binary(eventId, type, data);
    }
}
