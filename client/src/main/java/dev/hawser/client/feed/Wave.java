package dev.hawser.client.feed;

import dev.hawser.client.LinkWindow;
import dev.hawser.client.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;

/**
 * Asks for some shards' pages in order, as many at once as the client's link carries. More would share the link, and all miss
 * their deadline. Shards that are only silent hold up no others.
 */
final class Wave {
    private static final long SILENT_MILLIS = 700;

    private final Scheduler scheduler;
    private final LinkWindow link;
    private final int size;
    private final IntFunction<CompletableFuture<Boolean>> fetch;
    private final BooleanSupplier isLate;
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private int asked;
    private int ended;

    /**
     * @param fetch asks for the page of this rank, and says whether it came
     * @param isLate once so, the pages that have not been asked for are left out
     */
    Wave(Scheduler scheduler, LinkWindow link, int size, IntFunction<CompletableFuture<Boolean>> fetch,
            BooleanSupplier isLate) {
        this.scheduler = scheduler;
        this.link = link;
        this.size = size;
        this.fetch = fetch;
        this.isLate = isLate;
    }

    /** Completes when all that were asked for have ended. */
    CompletableFuture<Void> start() {
        askMore(link.allowed());
        watchForSilence();
        return done;
    }

    private void askMore(int atOnce) {
        for (int rank = next(atOnce); rank >= 0; rank = next(atOnce)) {
            long askedAt = link.now();
            CompletableFuture<Boolean> unused = fetch.apply(rank).whenCompleteAsync((came, error) -> {
                if (error != null) {
                    done.completeExceptionally(error);
                    return;
                }
                link.ended(askedAt, came);
                if (isLastToEnd()) {
                    done.complete(null);
                } else {
                    askMore(link.allowed());
                }
            }, scheduler);
        }
    }

    /** The rank to ask for now, or -1. With none under way there is always one, since the wave would have ended otherwise. */
    private synchronized int next(int atOnce) {
        return !done.isDone() && asked < size && (asked == ended || (asked - ended < atOnce && !isLate.getAsBoolean()))
                ? asked++
                : -1;
    }

    private synchronized boolean isLastToEnd() {
        if (++ended == asked && isLate.getAsBoolean()) {
            asked = size;
            ended = size;
        }
        return ended == size;
    }

    private synchronized boolean hasMore() {
        return asked < size && !done.isDone();
    }

    private void watchForSilence() {
        if (hasMore() && !scheduler.isClosed()) {
            Future<?> look = scheduler.schedule(() -> {
                if (!scheduler.isLinkBusy()) {
                    askMore(size);
                }
                watchForSilence();
            }, SILENT_MILLIS);
            CompletableFuture<Void> unused = done.thenRun(() -> look.cancel(false));
        }
    }
}
