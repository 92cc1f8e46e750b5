package dev.hawser.cli.events;

import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.StoredEvent;
import dev.hawser.cli.support.OutputPipe;
import dev.hawser.cli.support.Terminal;
import dev.hawser.client.feed.FeedBatch;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Follower;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Prints a feed for {@code read}: what is there now, or all that follows too. */
final class FeedPrinter {
    /** How often a position is saved, and trouble is looked for, while events flow. */
    private static final Duration BEAT = Duration.ofSeconds(1);
    /** So many events go down a pipe one at a time, so that after {@code head} the position is exact. */
    private static final int SINGLE_EVENTS = 256;

    /** Prints the events of a batch from one position up to another. */
    private interface Part {
        void print(int first, int end);
    }

    private final Terminal terminal;
    private final Feeds feeds;
    private final FeedScope scope;
    private final EventPrinter printer;
    private final @Nullable PositionSaver position;
    /** Null also when no position depends on what its reader takes. */
    private final @Nullable OutputPipe pipe;
    private int singlesLeft = SINGLE_EVENTS;
    private long left;
    private @Nullable String unsaved;
    private long savedAt = System.nanoTime();

    FeedPrinter(Terminal terminal, Feeds feeds, FeedScope scope, EventPrinter printer, long limit,
            @Nullable PositionSaver position) throws IOException {
        this.terminal = terminal;
        this.feeds = feeds;
        this.scope = scope;
        this.printer = printer;
        this.left = limit;
        this.position = position;
        pipe = position == null ? null : terminal.pipe();
    }

    /** As JSON, all pages make one object, as HTTP would give it. */
    void printExisting(@Nullable String cursor) {
        FeedBatch page = feeds.page(scope, cursor, pageSize());
        while (true) {
            left -= page.events().size();
            CompletableFuture<FeedBatch> ahead = page.more() && left > 0
                    ? feeds.pageAsync(scope, page.cursor(), pageSize())
                    : null;
            List<StoredEvent> events = page.events();
            deliver(page, 0, events.size(), (first, end) -> printer.print(events.subList(first, end)));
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
                deliver(batch, first, end, (at, to) -> printer.printLines(events.subList(at, to),
                        i -> scope.tenant() != null || at + i == end - 1 ? batch.cursorAfter(at + i) : null));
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

    /**
     * A pipe's reader may take many events in one read and use only the first. So events count as delivered when it has
     * taken one that was alone in the pipe: it came back for that one, and so was done with the rest.
     */
    private void deliver(FeedBatch batch, int first, int end, Part part) {
        if (pipe == null) {
            part.print(first, end);
            return;
        }
        try {
            for (int at = first; at < end;) {
                int to = singlesLeft > 0 ? at + 1 : Math.max(at + 1, end - 1);
                part.print(at, to);
                printer.awaitWritten();
                pipe.awaitTaken();
                if (to == at + 1) {
                    singlesLeft = Math.max(0, singlesLeft - 1);
                    printedThrough(batch.cursorAfter(at), false);
                }
                at = to;
            }
        } catch (Terminal.OutputClosed | CompletionException failure) {
            printedThrough(unsaved, true);
            throw failure;
        }
    }

    /** A position is saved only after the events before it have left this process. */
    private void printedThrough(@Nullable String cursor, boolean last) {
        unsaved = cursor;
        if (position != null && cursor != null && (last || System.nanoTime() - savedAt > BEAT.toNanos())) {
            printer.awaitWritten();
            position.save(cursor);
            unsaved = null;
            savedAt = System.nanoTime();
        }
    }

    private int pageSize() {
        return (int) Math.min(left, Limits.PAGE_EVENTS);
    }
}
