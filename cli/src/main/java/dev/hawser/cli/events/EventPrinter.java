package dev.hawser.cli.events;

import dev.hawser.api.StoredEvent;
import dev.hawser.cli.support.Terminal;
import dev.hawser.client.feed.FeedBatch;
import dev.hawser.node.http.EventJson;
import dev.hawser.node.http.EventJson.Breaks;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Writes events to standard output. As JSON they make one object, as HTTP would give it, or else a line each.
 * Another thread does the writing, while the next events are encoded.
 */
final class EventPrinter implements AutoCloseable {
    enum Format {
        PLAIN, JSON, RAW
    }

    private static final String OPENING = "{\"events\":[";

    private final Terminal terminal;
    private final Format format;
    private final boolean mixesStreams;
    private boolean opened;
    private CompletableFuture<Void> writing = CompletableFuture.completedFuture(null);

    EventPrinter(Terminal terminal, Format format, boolean mixesStreams) {
        this.terminal = terminal;
        this.format = format;
        this.mixesStreams = mixesStreams;
    }

    /** Whether what {@link #print} gives is of no use without its {@link #end}. */
    boolean makesOneObject() {
        return format == Format.JSON;
    }

    /** Adds to the object. */
    void print(List<StoredEvent> events) {
        print(events, (json, i) -> json.event(events.get(i), false, Breaks.SPACES, null));
    }

    /** Adds a stretch of a feed's batch to the object. */
    void print(FeedBatch batch, int from, int to) {
        print(batch.events().subList(from, to), (json, i) -> json.event(batch, from + i, Breaks.SPACES, null));
    }

    private void print(List<StoredEvent> events, EventJson.Each event) {
        String first = opened ? "," : OPENING;
        write(events,
                (json, i) -> event.write(json.text(i == 0 ? first : ","), i));
        opened |= !events.isEmpty();
    }

    /** Closes the object after these fields. */
    void end(String fields) {
        awaitWritten();
        if (format == Format.JSON) {
            terminal.println((opened ? "" : OPENING) + "]," + fields + "}");
        }
    }

    /** Prints a line for each event, with the cursor after it if there is one. */
    void printLines(FeedBatch batch, int from, int to, IntFunction<@Nullable String> cursors) {
        write(batch.events().subList(from, to),
                (json, i) -> json.event(batch, from + i, Breaks.SPACES, cursors.apply(from + i)).text("\n"));
    }

    /** Returns when all that was printed has left this process. */
    void awaitWritten() {
        CompletableFuture<Void> last = writing;
        // A failure is thrown once, and not again by close().
        writing = CompletableFuture.completedFuture(null);
        last.join();
    }

    @Override
    public void close() {
        awaitWritten();
    }

    private void write(List<StoredEvent> events, EventJson.Each asJson) {
        List<ByteBuffer> pieces = switch (format) {
            case RAW -> events.stream().map(event -> ByteBuffer.wrap(event.event().data())).toList();
            case JSON -> EventJson.pieces(events, asJson);
            case PLAIN -> EventJson.pieces(events,
                    (lines, i) -> lines.text(EventText.plain(events.get(i), mixesStreams)).text("\n"));
        };
        awaitWritten();
        writing = CompletableFuture.runAsync(() -> {
            pieces.forEach(terminal::write);
            terminal.flush();
        });
    }
}
