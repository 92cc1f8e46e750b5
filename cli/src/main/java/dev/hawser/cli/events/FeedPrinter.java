package dev.hawser.cli.events;

import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.StoredEvent;
import dev.hawser.cli.Terminal;
import dev.hawser.client.feed.FeedBatch;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Follower;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Prints a feed for {@code read}: what is there now, or all that follows too. */
final class FeedPrinter {
    /** How often a position is saved, and trouble is looked for, while events flow. */
    private static final Duration BEAT = Duration.ofSeconds(1);

    enum Format {
        PLAIN, JSON, RAW
    }

    private final Terminal terminal;
    private final Feeds feeds;
    private final FeedScope scope;
    private final Format format;
    private final Consumer<String> savePosition;
    private long left;
    private @Nullable String unsaved;
    private long savedAt = System.nanoTime();

    FeedPrinter(Terminal terminal, Feeds feeds, FeedScope scope, Format format, long limit,
            Consumer<String> savePosition) {
        this.terminal = terminal;
        this.feeds = feeds;
        this.scope = scope;
        this.format = format;
        this.left = limit;
        this.savePosition = savePosition;
    }

    /** As JSON, all pages make one object, as HTTP would give it. */
    void printExisting(@Nullable String cursor) {
        FeedBatch page = feeds.page(scope, cursor, pageSize());
        write(format == Format.JSON ? "{\"events\":[" : "");
        for (boolean first = true;;) {
            left -= page.events().size();
            CompletableFuture<FeedBatch> ahead = page.more() && left > 0
                    ? feeds.pageAsync(scope, page.cursor(), pageSize())
                    : null;
            // Checking and escaping the data takes longer than fetching it.
            for (byte[] text : page.events().parallelStream().map(this::render).toList()) {
                write(format == Format.JSON && !first ? "," : "");
                terminal.write(text);
                first = false;
            }
            printedThrough(page.cursor(), ahead == null);
            if (ahead == null) {
                break;
            }
            page = ahead.join();
        }
        write(format == Format.JSON ? "],\"cursor\":\"" + page.cursor() + "\",\"more\":" + page.more() + "}\n" : "");
    }

    /** As JSON, each event is a line that carries the cursor after it. Versions below {@code from} are left out. */
    void follow(@Nullable String cursor, long from) {
        try (Follower follower = feeds.follow(scope, cursor)) {
            for (boolean troubled = false; left > 0;) {
                FeedBatch batch = follower.next(BEAT);
                int count = 0;
                for (; count < batch.events().size() && left > 0; count++) {
                    if (batch.events().get(count).version() >= from) {
                        printLine(batch, count);
                        left--;
                    }
                }
                printedThrough(count == 0 ? unsaved : batch.cursorAfter(count - 1), left == 0);
                Reply.Failure trouble = follower.trouble();
                if (troubled != (trouble != null)) {
                    troubled = trouble != null;
                    terminal.note(
                            trouble == null ? "following again" : "retrying: " + Terminal.printable(trouble.message()));
                }
            }
        }
    }

    private void printLine(FeedBatch batch, int position) {
        StoredEvent event = batch.events().get(position);
        byte[] text = render(event);
        if (format != Format.JSON) {
            terminal.write(text);
            return;
        }
        // A cursor over every shard is larger than most events.
        boolean withCursor = scope.tenant() != null || left == 1 || position == batch.events().size() - 1;
        write(withCursor ? "{\"cursor\":\"" + batch.cursorAfter(position) + "\"," : "{");
        terminal.write(Arrays.copyOfRange(text, 1, text.length));
        write("\n");
    }

    private byte[] render(StoredEvent event) {
        return switch (format) {
            case RAW -> event.event().data();
            case JSON -> EventText.json(event, true);
            case PLAIN -> (EventText.plain(event, scope.stream() == null) + "\n").getBytes(StandardCharsets.UTF_8);
        };
    }

    /** A position is saved only after the events before it have left this process. */
    private void printedThrough(@Nullable String cursor, boolean last) {
        terminal.flush();
        unsaved = cursor;
        if (cursor != null && (last || System.nanoTime() - savedAt > BEAT.toNanos())) {
            savePosition.accept(cursor);
            unsaved = null;
            savedAt = System.nanoTime();
        }
    }

    private int pageSize() {
        return (int) Math.min(left, Limits.PAGE_EVENTS);
    }

    private void write(String text) {
        terminal.write(text.getBytes(StandardCharsets.UTF_8));
    }
}
