package dev.hawser.node.http;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.client.Importer;
import dev.hawser.client.text.NotText;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The lines of a file to import, for HTTP and the command. Parsing costs more than storing, so cores share it. */
public final class EventLines {
    private static final List<String> FIELDS = Stream.concat(Stream.of("tenant", "stream"), EventFields.NAMES.stream())
            .toList();
    private static final int BATCH_BYTES = 64 << 10;
    /** Bounds how many short lines a batch has, since a bad one costs far more than its bytes. */
    private static final int LINE_OVERHEAD_BYTES = 256;
    private static final int BATCHES_AHEAD = 16;

    public sealed interface Line {
        long number();
    }

    /** An event as an append's body has it, with its tenant and stream. */
    public record Good(long number, String tenant, String stream, Event event) implements Line {}

    /** A save of a position, as an export has them. It is left out, since imported events get other places in the log. */
    public record PositionSave(long number) implements Line {}

    /** {@code endsFile} says that nothing after it is worth reading. */
    public record Bad(long number, String cause, boolean endsFile) implements Line {}

    private record Raw(long number, byte[] bytes) {}

    private final Lines lines;
    private final List<String> ignored;
    private final List<String> known;
    private final String ignoreOption;
    private final Executor executor;
    private final ArrayDeque<CompletableFuture<List<Line>>> ahead = new ArrayDeque<>();
    private final ArrayDeque<Line> parsed = new ArrayDeque<>();
    private boolean ended;
    /** The input has nothing for now, so what has been read is seen to first. */
    private boolean inLull;

    /**
     * @param ignored fields to leave out. Any but an event's own are otherwise refused.
     * @param ignoreOption how the caller names those
     */
    public EventLines(Lines lines, List<String> ignored, String ignoreOption, Executor executor) {
        this.lines = lines;
        this.ignored = ignored;
        this.ignoreOption = ignoreOption;
        this.executor = executor;
        known = Stream.concat(FIELDS.stream(), ignored.stream()).toList();
    }

    /**
     * Stores every event, or those before the first bad line. Throws as {@link Importer#finish()} does.
     *
     * @return how many saves of positions were left out
     */
    public long store(Importer importer) throws IOException, InterruptedException {
        long positionSaves = 0;
        for (Line line = next(); line != null; line = next()) {
            switch (line) {
                case Good good -> importer.addParsed(good.number, good.tenant, good.stream, good.event);
                case Bad bad -> importer.stopAt(bad.number, Reply.Failure.of(ErrorCode.BAD_REQUEST, bad.cause));
                case PositionSave _ -> positionSaves++;
            }
            if (inLull && parsed.isEmpty() && ahead.isEmpty()) {
                importer.flush();
            }
        }
        importer.finish();
        return positionSaves;
    }

    /** Says which line was refused, why, and what is stored. */
    public static String explain(Importer.RefusedException refusal) {
        return "line " + refusal.number() + ": " + refusal.failure().message() + ". "
                + (refusal.number() == 1 ? "" : "All lines before it are stored. ");
    }

    /** Null at the end. */
    public @Nullable Line next() throws IOException {
        while (parsed.isEmpty() && !(ended && ahead.isEmpty())) {
            inLull &= !ahead.isEmpty();
            while (!ended && !inLull && ahead.size() < BATCHES_AHEAD) {
                List<Raw> batch = nextBatch();
                if (!batch.isEmpty()) {
                    ahead.add(CompletableFuture.supplyAsync(() -> batch.stream().map(this::parse).toList(), executor));
                }
            }
            if (!ahead.isEmpty()) {
                parsed.addAll(ahead.remove().join());
            }
        }
        return parsed.poll();
    }

    private List<Raw> nextBatch() throws IOException {
        List<Raw> batch = new ArrayList<>();
        try {
            for (int bytes = 0; bytes < BATCH_BYTES && !ended;) {
                byte[] line = lines.next();
                ended = line == null || line.length > Lines.LONGEST_BYTES;
                if (line != null) {
                    batch.add(new Raw(lines.number(), line));
                    bytes += line.length + LINE_OVERHEAD_BYTES;
                }
            }
        } catch (Lines.Lull lull) {
            inLull = true;
        }
        return batch;
    }

    private Line parse(Raw line) {
        if (line.bytes.length > Lines.LONGEST_BYTES) {
            return new Bad(line.number,
                    advised("the line is longer than " + Lines.LONGEST_BYTES + " bytes", line.bytes), true);
        }
        try {
            return BodyReader.readLine(line.bytes, body -> read(line.number, body));
        } catch (Problem bad) {
            return new Bad(line.number,
                    advised(String.valueOf(bad.getMessage()).replaceFirst("^line 1, ", ""), line.bytes),
                    line.number == 1 && NotText.problem(line.bytes) != null);
        }
    }

    private Line read(long number, BodyReader body) throws IOException {
        String tenant = null;
        String stream = null;
        EventFields event = new EventFields();
        BodyReader.Fields fields = body.object("the line", known);
        for (String field = fields.next(); field != null; field = fields.next()) {
            switch (ignored.contains(field) || (field.equals("metadata_text") && ignored.contains("metadata"))
                    ? ""
                    : field) {
                case "tenant" -> tenant = body.stringOrNumber(field);
                case "stream" -> stream = body.stringOrNumber(field);
                case "id" -> event.id = body.stringOrNumber(field);
                case "type", "data", "data_base64", "data_text", "data_spacing", "metadata", "metadata_text",
                        "occurred_at" ->
                    event.read(field, body);
                default -> body.rawValue();
            }
        }
        if (tenant == null || stream == null) {
            throw Problem.badRequest("the line needs a " + (tenant == null ? "tenant" : "stream"));
        }
        if (event.id == null) {
            throw Problem.badRequest("the line needs an id, by which a second run knows that it is stored");
        }
        Event whole = event.toEvent(body);
        return stream.startsWith(Limits.POSITION_PREFIX) && !whole.json()
                ? new PositionSave(number)
                : new Good(number, tenant, stream, whole);
    }

    /** Names the cause where the whole file is in another shape. */
    private String advised(String cause, byte[] line) {
        String text = new String(line, StandardCharsets.UTF_8).replace("\uFEFF", "").strip();
        if (text.startsWith("[")) {
            return "this is a JSON array, not one object a line; `jq -c '.[]'` converts it";
        }
        if (text.equals("{")) {
            return "an object goes on over several lines; `jq -c .` puts each on one";
        }
        if (cause.contains("more follows")) {
            return cause.replace("send one JSON object",
                    "put one object on each line, and give curl --data-binary, since -d drops line ends");
        }
        return cause.contains("unknown field")
                ? cause + "; move it into metadata, or leave it out with " + ignoreOption
                : cause;
    }
}
