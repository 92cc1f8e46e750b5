package dev.hawser.client;

import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The pages of one stream, fetched several at a time. Versions have no gaps, so the first page tells where the others
 * lie; its token makes every replica that serves one hold them all.
 */
final class Scan implements Iterator<Reply.Page> {
    private record Asked(ReadOptions range, CompletableFuture<Reply.Page> page) {}

    private final Function<ReadOptions, CompletableFuture<Reply.Page>> read;
    private final Function<CompletableFuture<Reply.Page>, Reply.Page> await;
    private final Deque<Asked> ahead = new ArrayDeque<>();
    private final LinkWindow pages = new LinkWindow();
    private final int step;
    private final int longestPage;
    /** Where the next range starts, with the first page's token. Null until that page has come. */
    private @Nullable ReadOptions next;
    private long unasked;

    Scan(Function<ReadOptions, CompletableFuture<Reply.Page>> read,
            Function<CompletableFuture<Reply.Page>, Reply.Page> await, ReadOptions options, long most) {
        this.read = read;
        this.await = await;
        step = options.descending() ? -1 : 1;
        longestPage = options.limit();
        unasked = most;
        ahead.add(ask(options.withLimit((int) Math.min(most, longestPage))));
    }

    @Override
    public boolean hasNext() {
        return !ahead.isEmpty();
    }

    @Override
    public Reply.Page next() {
        Asked asked = ahead.element();
        // A page that fails stays at the front, so that no later one can be taken for it.
        Reply.Page page = await.apply(asked.page);
        ahead.remove();
        int got = page.events().size();
        ReadOptions rest = asked.range.after(page);
        if (rest == null) {
            return page;
        }
        if (next == null) {
            next = rest;
            unasked = Math.min(unasked - got, step > 0 ? page.head() - page.next() + 1 : page.next());
        } else if (got < asked.range.limit()) {
            ahead.addFirst(ask(rest.withLimit(asked.range.limit() - got)));
        }
        int size = fitting(page);
        while (unasked > 0 && ahead.size() < pages.allowed()) {
            ReadOptions range = next.withLimit((int) Math.min(unasked, size));
            ahead.add(ask(range));
            unasked -= range.limit();
            next = next.withFrom(range.from() + (long) step * range.limit());
        }
        return page;
    }

    /** How many events like these a page holds without being cut short by its size. */
    private int fitting(Reply.Page page) {
        long bytes = page.events().stream().mapToLong(stored -> stored.event().size() + 128).sum();
        return (int) Math.max(1,
                Math.min(longestPage, page.events().size() * (Limits.PAGE_BYTES * 9L / 10) / (bytes + 1)));
    }

    private Asked ask(ReadOptions range) {
        long askedAt = System.nanoTime();
        return new Asked(range, read.apply(range).whenComplete((page, error) -> pages.ended(askedAt, error == null)));
    }
}
