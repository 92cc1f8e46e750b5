package dev.hawser.cli.events;

import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.StoredEvent;
import dev.hawser.cli.Terminal;
import dev.hawser.client.feed.FeedBatch;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Follower;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Prints a feed for {@code read}: what is there now, or all that follows too. */
final class FeedPrinter {
    /** How often a position is saved, and trouble is looked for, while events flow. */
    private static final Duration BEAT = Duration.ofSeconds(1);

    private final Terminal terminal;
    private final Feeds feeds;
    private final FeedScope scope;
    private final EventPrinter printer;
    private final Consumer<String> savePosition;
    private long left;
    private @Nullable String unsaved;
    private long savedAt = System.nanoTime();

    FeedPrinter(Terminal terminal, Feeds feeds, FeedScope scope, EventPrinter printer, long limit,
            Consumer<String> savePosition) {
        this.terminal = terminal;
        this.feeds = feeds;
        this.scope = scope;
        this.printer = printer;
        this.left = limit;
        this.savePosition = savePosition;
    }

    /** As JSON, all pages make one object, as HTTP would give it. */
    void printExisting(@Nullable String cursor) {
        FeedBatch page = feeds.page(scope, cursor, pageSize());
        while (true) {
            left -= page.events().size();
            CompletableFuture<FeedBatch> ahead = page.more() && left > 0
                    ? feeds.pageAsync(scope, page.cursor(), pageSize())
                    : null;
            printer.print(page.events());
            printedThrough(page.cursor(), ahead == null);
            if (ahead == null) {
                break;
            }
            page = ahead.join();
        }
        printer.end("\"cursor\":\"" + page.cursor() + "\",\"more\":" + page.more());
    }

    /** As JSON, each event is a line that carries the cursor after it. Versions below {@code from} are left out. */
    void follow(@Nullable String cursor, long from) {
        try (Follower follower = feeds.follow(scope, cursor)) {
            for (boolean troubled = false; left > 0;) {
                FeedBatch batch = follower.next(BEAT);
                List<StoredEvent> events = batch.events();
                int first = (int) events.stream().takeWhile(event -> event.version() < from).count();
                int end = first + (int) Math.min(left, events.size() - first);
                // A cursor over every shard is larger than most events, so there only a batch's last line has one.
                printer.printLines(events.subList(first, end),
                        i -> scope.tenant() != null || first + i == end - 1 ? batch.cursorAfter(first + i) : null);
                left -= end - first;
                printedThrough(end == 0 ? unsaved : batch.cursorAfter(end - 1), left == 0);
                Reply.Failure trouble = follower.trouble();
                if (troubled != (trouble != null)) {
                    troubled = trouble != null;
                    terminal.note(
                            trouble == null ? "following again" : "retrying: " + Terminal.printable(trouble.message()));
                }
            }
        }
    }

    /** A position is saved only after the events before it have left this process. */
    private void printedThrough(@Nullable String cursor, boolean last) {

        unsaved = cursor;
        if (cursor != null && (last || System.nanoTime() - savedAt > BEAT.toNanos())) {
            printer.awaitWritten();
            savePosition.accept(cursor);
            unsaved = null;
            savedAt = System.nanoTime();
        }
    }

    private int pageSize() {
        return (int) Math.min(left, Limits.PAGE_EVENTS);
    }
}
