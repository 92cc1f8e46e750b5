package dev.hawser.cli.events;

import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.client.ReadOptions;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A stream's pages in order, several of them fetched at once. Versions have no gaps, so once a page has shown the head,
 * the ranges up to it can all be asked for, under that page's token.
 */
final class StreamPages {
    private static final int PAGES_AHEAD = 8;

    private record Asked(long from, int count, CompletableFuture<Reply.Page> page) {}

    private final Function<ReadOptions, CompletableFuture<Reply.Page>> reader;
    private final ReadOptions options;
    private final int step;
    private final Deque<Asked> ahead = new ArrayDeque<>();
    private long left;

    StreamPages(Function<ReadOptions, CompletableFuture<Reply.Page>> reader, ReadOptions options, long limit) {
        this.reader = reader;
        this.options = options;
        step = options.descending() ? -1 : 1;
        left = limit;
        ahead.add(ask(options.from(), limit, options.token()));
    }

    boolean hasNext() {
        return !ahead.isEmpty();
    }

    Reply.Page next() {
        Asked asked = ahead.removeFirst();
        Reply.Page page = asked.page.join();
        left -= page.events().size();
        if (left <= 0 || page.next() == 0) {
            ahead.clear();
            return page;
        }
        if (ahead.isEmpty()) {
            ahead.add(ask(page.next(), Math.min(left, fitting(page)), page.token()));
        } else if (page.events().size() < asked.count) {
            // The page was full before the end of its range.
            ahead.addFirst(ask(page.next(), Math.abs(ahead.getFirst().from - page.next()), page.token()));
        }
        askAhead(page, fitting(page));
        return page;
    }

    /** How many events like these fit a page, with some room to spare. */
    private static long fitting(Reply.Page page) {
        long bytes = page.events().stream().mapToLong(stored -> 64 + stored.event().data().length).sum();
        return Math.max(1, Limits.PAGE_BYTES * 7L / 8 * page.events().size() / Math.max(1, bytes));
    }

    private void askAhead(Reply.Page page, long count) {
        while (ahead.size() < PAGES_AHEAD) {
            long from = ahead.getLast().from + (long) step * ahead.getLast().count;
            long wanted = left - Math.abs(from - page.next());
            if (wanted <= 0 || from < 1 || from > page.head()) {
                return;
            }
            ahead.add(ask(from, Math.min(wanted, count), page.token()));
        }
    }

    private Asked ask(long from, long most, @Nullable String token) {
        int count = (int) Math.min(most, Limits.PAGE_EVENTS);
        return new Asked(from, count, reader.apply(options.withFrom(from).withLimit(count).withToken(token)));
    }
}
