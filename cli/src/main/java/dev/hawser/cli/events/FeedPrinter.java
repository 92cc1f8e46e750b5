package dev.hawser.cli.events;

import dev.hawser.api.Gap;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.StoredEvent;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.OutputPipe;
import dev.hawser.cli.support.Terminal;
import dev.hawser.client.HawserException;
import dev.hawser.client.feed.FeedBatch;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Follower;
import dev.hawser.client.feed.Worker;
import dev.hawser.node.http.EventJson;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Prints a feed for {@code read}: what is there now, or all that follows too. */
final class FeedPrinter {
    /** How often a quiet feed's position and trouble are looked at. */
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
    private final @Nullable Bookmark position;
    /** Null also when no position depends on what its reader takes. */
    private final @Nullable OutputPipe pipe;
    private int singlesLeft = SINGLE_EVENTS;
    private long left;
    private boolean troubled;
    private @Nullable String followed;
    /** Held from printing events until the position knows of them, so that a stop comes before or after both. */
    private final ReentrantLock delivering = new ReentrantLock(true);

    FeedPrinter(Terminal terminal, Feeds feeds, FeedScope scope, EventPrinter printer, long limit,
            @Nullable Bookmark position) throws IOException {
        this.terminal = terminal;
        this.feeds = feeds;
        this.scope = scope;
        this.printer = printer;
        this.left = limit;
        this.position = position;
        pipe = position == null ? null : terminal.pipe();
    }

    /** As JSON, all pages make one object, as HTTP would give it, and none is delivered until that has ended. */
    void printExisting(@Nullable String cursor) {
        saving(() -> printPages(cursor));
    }

    private void printPages(@Nullable String cursor) {
        FeedBatch page = feeds.page(scope, cursor, pageSize());
        FeedEnd existing = null;
        Set<String> gaps = new LinkedHashSet<>();
        boolean more;
        while (true) {
            noteGaps(page, gaps);
            left -= page.events().size();
            String last = existing == null ? null : existing.ifKnown();
            more = page.more() && (last == null || feeds.isBehind(scope, page.cursor(), last));
            if (existing == null && more && left > 0) {
                existing = new FeedEnd(feeds, scope);
            }
            CompletableFuture<FeedBatch> ahead = more && left > 0
                    ? feeds.pageAsync(scope, page.cursor(), pageSize())
                    : null;
            FeedBatch printed = page;
            int size = page.events().size();
            if (position == null || printer.makesOneObject()) {
                printer.print(page, 0, size);
            } else {
                deliver(page, 0, size, (first, end) -> printer.print(printed, first, end));
                position.delivered(page.cursor());
            }
            if (ahead == null) {
                break;
            }
            page = ahead.join();
        }
        awaitTaken();
        printer.end((gaps.isEmpty() ? "" : "\"gaps\":[" + String.join(",", gaps) + "],") + "\"cursor\":\""
                + page.cursor() + "\",\"more\":" + more);
        awaitTaken();
        if (position != null) {
            position.delivered(page.cursor());
        }
    }

    private void awaitTaken() {
        printer.awaitWritten();
        if (pipe != null) {
            pipe.awaitTaken();
        }
    }

    /** As JSON, each event is a line that carries the cursor after it. Versions below {@code from} are left out. */
    void follow(@Nullable String cursor, long from) {
        saving(() -> printBatches(cursor, from));
    }

    private void printBatches(@Nullable String cursor, long from) {
        // A follower begins with the quickest shard, which short runs would never get past. Pages take the shards in turn.
        String start = position != null && left < Long.MAX_VALUE ? printBacklog(cursor) : cursor;
        if (left > 0) {
            try (Follower follower = feeds.follow(scope, start)) {
                while (left > 0) {
                    printBatch(follower.next(BEAT), from);
                    note(trouble(follower));
                }
            }
        }
    }

    /** Returns where to follow from. */
    private @Nullable String printBacklog(@Nullable String cursor) {
        String at = cursor;
        for (boolean more = true; more && left > 0;) {
            // A page waits for every shard. If one is slow or refuses, the follower reads on without it, or says why not.
            FeedBatch page = feeds.pageAsync(scope, at, pageSize()).orTimeout(BEAT.toMillis(), TimeUnit.MILLISECONDS)
                    .exceptionally(_ -> null).join();
            if (page == null) {
                break;
            }
            printBatch(page, 0);
            at = page.cursor();
            more = page.more();
        }
        return at;
    }

    private void printBatch(FeedBatch batch, long from) {
        List<StoredEvent> events = batch.events();
        noteGaps(batch);
        int first = (int) events.stream().takeWhile(event -> event.version() < from).count();
        int end = first + (int) Math.min(left, events.size() - first);
        // A cursor over every shard is larger than most events, so there only a batch's last line has one.
        deliver(batch, first, end, (at, to) -> printer.printLines(batch, at, to,
                i -> scope.tenant() != null || i == end - 1 ? batch.cursorAfter(i) : null));
        if (position != null && end == events.size() && batch.isProgress()) {
            position.delivered(batch.cursor());
        }
        left -= end - first;
        followed = batch.cursor();
    }

    long left() {
        return left;
    }

    /** The cursor after the last batch that {@link #follow} had, if any. */
    @Nullable
    String followed() {
        return followed;
    }

    /** Prints a worker's share, a line for each event, until {@code finished} says so. That is told whether the worker is idle, and asked once a beat if not. */
    void work(Worker worker, Duration wait, Predicate<Boolean> finished) {
        saving(() -> {
            long askedAt = System.nanoTime();
            while (left > 0) {
                FeedBatch batch = worker.next(wait);
                noteGaps(batch);
                List<StoredEvent> events = batch.events();
                int end = (int) Math.min(left, events.size());
                deliver(batch, 0, end, (at, to) -> printer.printLines(batch, at, to, _ -> null));
                left -= end;
                Reply.Failure trouble = worker.trouble();
                note(trouble == null ? null : trouble.message());
                if (left > 0 && (events.isEmpty() || System.nanoTime() - askedAt > BEAT.toNanos())) {
                    if (finished.test(events.isEmpty())) {
                        break;
                    }
                    askedAt = System.nanoTime();
                }
            }
        });
    }

    /** A gap that reads like an earlier batch's stands for other events, so a reader that goes on is told again. */
    private void noteGaps(FeedBatch batch) {
        noteGaps(batch, new HashSet<>());
    }

    /** @param told as JSON */
    private void noteGaps(FeedBatch batch, Set<String> told) {
        for (Gap gap : batch.gaps()) {
            if (told.add(EventJson.gap(gap))) {
                terminal.note("hawser: passed over " + Terminal.printable(gap.describe()));
            }
        }
    }

    private void note(@Nullable String trouble) {
        if (troubled != (trouble != null)) {
            troubled = trouble != null;
            terminal.note(trouble == null ? "following again" : "retrying: " + Terminal.printable(trouble));
        }
    }

    private @Nullable String trouble(Follower follower) {
        Reply.Failure reading = follower.trouble();
        if (reading != null) {
            Instant currentAt = follower.currentAt();
            return reading.message()
                    + (currentAt == null ? "" : "; last current at " + currentAt.truncatedTo(ChronoUnit.SECONDS));
        }
        Reply.Failure saving = position == null ? null : position.trouble();
        return saving == null ? null : "the position is not saved yet: " + saving.message();
    }

    /** However the printing ends, short of a kill, what it has delivered is saved. */
    private void saving(Runnable printing) {
        Bookmark saver = position;
        if (saver == null) {
            printing.run();
            return;
        }
        terminal.onExit(() -> stop(saver));
        try {
            printing.run();
        } catch (Terminal.OutputClosed readerLeft) {
            saver.finish();
            throw readerLeft;
        } catch (RuntimeException failure) {
            finishOrNote(saver);
            throw failure;
        }
        saver.finish();
    }

    /** The lock is kept, so that nothing is printed after the last save. A reader that has stalled is not waited for. */
    private void stop(Bookmark saver) {
        try {
            var _ = delivering.tryLock(BEAT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        finishOrNote(saver);
    }

    private void finishOrNote(Bookmark saver) {
        try {
            saver.finish();
        } catch (CliException | HawserException failure) {
            // Not through the terminal's lock, which a write to a stalled reader holds.
            terminal.err().println("hawser: " + Terminal.printable(String.valueOf(failure.getMessage())));
        }
    }

    /**
     * A position moves only past events that have left this process. A pipe's reader may take many events in one read and
     * use only the first. So there, events count as delivered when it has taken one that was alone in the pipe: it came
     * back for that one, and so was done with the rest.
     */
    private void deliver(FeedBatch batch, int first, int end, Part part) {
        if (position == null) {
            part.print(first, end);
            return;
        }
        position.proceed();
        for (int at = first; at < end;) {
            int to = pipe == null ? end : singlesLeft > 0 ? at + 1 : Math.max(at + 1, end - 1);
            delivering.lock();
            try {
                part.print(at, to);
                awaitTaken();
                if (pipe == null || to == at + 1) {
                    singlesLeft = Math.max(0, singlesLeft - 1);
                    position.delivered(batch, to - 1);
                }
            } finally {
                delivering.unlock();
            }
            position.proceed();
            at = to;
        }
    }

    private int pageSize() {
        return (int) Math.min(left, Limits.PAGE_EVENTS);
    }
}
