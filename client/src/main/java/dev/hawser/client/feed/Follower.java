package dev.hawser.client.feed;

import dev.hawser.api.Anchor;
import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.HawserException;
import dev.hawser.client.LinkWindow;
import dev.hawser.client.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows a feed until it is closed, through failovers and moves. It fetches only a few pages ahead of its reader, so
 * a slow reader costs no more memory than a fast one. For one reader; {@link #close()} may come from any thread.
 */
public final class Follower implements AutoCloseable {
    private static final int RETRY_MILLIS = 250;
    private static final int FETCH_EVENTS = 500;
    private static final long GAP_BYTES = 512;
    /** What all of a wide feed's watches together may bring, and each. They seldom do, since each ends at its first append. */
    private static final long WATCHES_BYTES = Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 8);
    private static final int WATCH_BYTES = 64 << 10;
    private static final int MOST_BROUGHT_BYTES = FeedShards.WINDOW * Limits.PAGE_BYTES;

    private final FeedShards shards;
    private final Scheduler scheduler;
    private final Cursor delivered;
    private final Cursor fetched;
    /** Slots waiting for room in the window. Every other slot has one request or one retry under way. */
    private final ArrayDeque<Integer> due = new ArrayDeque<>();
    private final List<Slice> held = new ArrayList<>();
    /** Answers that wait for a thread, by slot. Not in their futures, which queued tasks can keep long after a page is paid for. */
    private final Map<Integer, Fetched> arrived = new ConcurrentHashMap<>();
    /** By slot. */
    private final List<Progress> progress;
    /** As it stood when events last began to be held. */
    private @Nullable Instant deliveredCurrentAt;
    private int fetching;
    /** Of what is held, the pages that were fetched, and the memory of what watches have brought. */
    private int heldPages;
    private long broughtBytes;
    private final LinkWindow ahead = new LinkWindow();
    /** Whether the link has lately been too slow for whole pages, or for one of every shard at once. */
    private volatile boolean crowded;
    /** Slots whose fetch holds no room in the window, since it waits or is overdue. At most another window of them. */
    private final Set<Integer> late = new HashSet<>();
    /** Slots in which events of other types have been passed since the last batch. */
    private final Set<Integer> filtered = new HashSet<>();
    private CompletableFuture<Boolean> arrival = CompletableFuture.completedFuture(true);
    private Reply.@Nullable Failure refusal;
    private volatile boolean closed;

    Follower(FeedShards shards, Cursor start, Scheduler scheduler) {
        this.shards = shards;
        this.scheduler = scheduler;
        delivered = start;
        fetched = start.copy();
        progress = shards.ids().stream().map(Progress::new).toList();
    }

    synchronized Follower start() {
        requireOpenClient();
        for (int slot = 0; slot < shards.width(); slot++) {
            awaitEvents(slot);
        }
        return this;
    }

    /**
     * The next events, or an empty batch if none comes in time or the follower is closed.
     *
     * @throws HawserException if the feed cannot go on, as when its credential is revoked or its client is closed
     */
    public FeedBatch next(Duration wait) {
        scheduler.requireMayBlock();
        Feeds.await(arrival(wait));
        return take();
    }

    /** As {@link #next}. Ask again only when the last call has completed. */
    public CompletableFuture<FeedBatch> nextAsync(Duration wait) {
        return arrival(wait).thenApplyAsync(came -> take(), scheduler.callbacks());
    }

    /**
     * Why some shard is not being read just now, or null. A shard that stops answering shows here within 7 s. The
     * follower keeps trying, and the other shards go on.
     */
    public synchronized Reply.@Nullable Failure trouble() {
        long now = System.nanoTime();
        return progress.stream().map(shard -> shard.trouble(now)).filter(Objects::nonNull).findFirst().orElse(null);
    }

    /**
     * When this follower was last proven current, by this machine's clock: it has returned every event that was
     * committed before then. Null until it first catches up. While all is well, it is at most about 10 s ago.
     */
    public synchronized @Nullable Instant currentAt() {
        return held.isEmpty() && !closed ? fetchedCurrentAt() : deliveredCurrentAt;
    }

    private @Nullable Instant fetchedCurrentAt() {
        Instant oldest = Instant.MAX;
        for (Progress shard : progress) {
            Instant at = shard.currentAt();
            if (at == null) {
                return null;
            }
            oldest = at.isBefore(oldest) ? at : oldest;
        }
        return oldest;
    }

    @Override
    public void close() {
        CompletableFuture<Boolean> waiting;
        synchronized (this) {
            deliveredCurrentAt = currentAt();
            closed = true;
            held.clear();
            filtered.clear();
            arrived.clear();
            waiting = arrival;
        }
        waiting.complete(false);
    }

    private synchronized CompletableFuture<Boolean> arrival(Duration wait) {
        if (!held.isEmpty() || stopped()) {
            return CompletableFuture.completedFuture(true);
        }
        CompletableFuture<Boolean> waiting = scheduler.newFuture();
        arrival = waiting;
        Future<?> timer = scheduler.schedule(() -> waiting.complete(false), TimeUnit.MILLISECONDS.convert(wait));
        return waiting.whenComplete((came, error) -> timer.cancel(false));
    }

    private synchronized FeedBatch take() {
        if (held.isEmpty() && refusal != null) {
            throw HawserException.of(refusal);
        }
        if (held.isEmpty() && !closed) {
            requireOpenClient();
        }
        List<Slice> slices = Stream.concat(held.stream(), filtered.stream().map(fetched::place).map(Slice::passedTo))
                .toList();
        FeedBatch batch = new FeedBatch(delivered.copy(), slices,
                !closed && progress.stream().anyMatch(Progress::mayHaveMore));
        slices.forEach(slice -> delivered.moveTo(slice.end()));
        held.clear();
        heldPages = 0;
        broughtBytes = 0;
        filtered.clear();
        fetchDue();
        return batch;
    }

    /** A narrow feed waits in the fetch itself. A wide one watches first, because a watch takes no room. */
    private synchronized void awaitEvents(int slot) {
        if (narrow()) {
            due.add(slot);
            fetchDue();
        } else if (!stopped()) {
            int bytes = mayBringEvents(slot) ? (int) Math.min(WATCH_BYTES, WATCHES_BYTES / shards.width()) : 0;
            ask(slot, bytes == 0 ? 0 : FETCH_EVENTS, Progress.POLL_MILLIS, bytes);
        }
    }

    /**
     * While the link and the reader keep up, a watch brings the few events that end it, which spares a round trip and a turn in the
     * window. A place names its history only once every node knows such a request.
     */
    private boolean mayBringEvents(int slot) {
        return ahead.allowed() == LinkWindow.MOST && broughtBytes < MOST_BROUGHT_BYTES
                && !progress.get(slot).hasFailed()
                && fetched.place(slot).history() != Anchor.UNKNOWN;
    }

    private void fetchDue() {
        // A narrow feed has room for every shard to wait at once, however many pages another has fetched ahead.
        boolean narrow = narrow();
        while (!stopped() && !due.isEmpty() && heldPages + (narrow ? 0 : fetching) < FeedShards.WINDOW
                && (narrow || fetching < ahead.allowed())) {
            int slot = due.remove();
            fetching += narrow && late.add(slot) ? 0 : 1;
            ask(slot, crowded ? (int) ahead.scale(FETCH_EVENTS) : FETCH_EVENTS,
                    narrow ? Progress.POLL_MILLIS : FeedShards.ANY_PREFIX, 0);
        }
    }

    private void ask(int slot, int limit, int waitMillis, int mostBytes) {
        boolean isFetch = limit > 0 && mostBytes == 0;
        long askedAt = System.nanoTime();
        CompletableFuture<Void> answer = fetch(slot, limit, progress.get(slot).ask(waitMillis), mostBytes)
                .thenAccept(reply -> {
                    if (isFetch || (limit > 0 && reply instanceof Fetched.Refused)) {
                        fetchEnded(askedAt, reply);
                    }
                    arrived.put(slot, reply);
                    if (closed) {
                        arrived.clear();
                    }
                });
        if (waitMillis == FeedShards.ANY_PREFIX) {
            expect(slot, answer);
        }
        CompletableFuture<Void> unused = answer.thenRunAsync(() -> receive(slot, isFetch), scheduler);
    }

    /** The future never fails, since nothing would ask that shard again. */
    private CompletableFuture<Fetched> fetch(int slot, int limit, int waitMillis, int mostBytes) {
        return CompletableFuture.completedFuture(fetched.place(slot))
                .thenCompose(place -> shards.fetch(place, limit, waitMillis, mostBytes))
                .exceptionally(error -> new Fetched.Refused(Reply.Failure.of(ErrorCode.UNAVAILABLE, error.toString())));
    }

    /** A page that ends the backlog may have waited for its events, so its time says nothing of the link. */
    private void fetchEnded(long askedAt, Fetched reply) {
        ahead.ended(askedAt, reply instanceof Slice);
        if (ahead.allowed() == LinkWindow.MOST) {
            crowded = false;
        } else if (!(reply instanceof Slice slice && !slice.more()) && scheduler.isLinkBusy()
                && TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - askedAt) > Progress.OVERDUE_MILLIS) {
            crowded = true;
        }
    }

    private void expect(int slot, CompletableFuture<Void> answer) {
        Future<?> timer = scheduler.schedule(() -> overdue(slot, answer), Progress.OVERDUE_MILLIS);
        CompletableFuture<Boolean> unused = answer.thenApply(answered -> timer.cancel(false));
    }

    /** Shards go down together, so those that wait for room first show that they still answer. */
    private synchronized void overdue(int slot, CompletableFuture<Void> answer) {
        if (answer.isDone() || stopped()) {
            return;
        }
        if (scheduler.isLinkBusy()) {
            // The page may be arriving, and more beside it would all miss their deadline.
            expect(slot, answer);
        } else {
            fetching -= late.size() < FeedShards.WINDOW && late.add(slot) ? 1 : 0;
            // Each once: a feed that has become narrow again puts them back.
            for (int left = due.size(); left > 0 && !due.isEmpty(); left--) {
                awaitEvents(due.remove());
            }
        }
    }

    private void receive(int slot, boolean wasFetch) {
        CompletableFuture<Boolean> waiting;
        synchronized (this) {
            fetching -= wasFetch && !late.remove(slot) ? 1 : 0;
            Fetched reply = arrived.remove(slot);
            if (reply == null || stopped()) {
                return;
            }
            if (reply instanceof Fetched.Refused refused) {
                failed(slot, refused.failure());
            } else {
                advance(slot, reply.expect(Slice.class), wasFetch);
            }
            fetchDue();
            if (held.isEmpty() && refusal == null) {
                return;
            }
            waiting = arrival;
        }
        waiting.complete(true);
    }

    private void advance(int slot, Slice slice, boolean wasFetch) {
        fetched.moveTo(slice.end());
        if (!slice.isEmpty()) {
            deliveredCurrentAt = currentAt();
            held.add(slice);
            heldPages += wasFetch ? 1 : 0;
            broughtBytes += wasFetch ? 0 : StoredEvent.memory(slice.events()) + GAP_BYTES * slice.gaps().size();
        } else if (held.isEmpty()) {
            delivered.moveTo(slice.end());
        }
        if (slice.filtered()) {
            filtered.add(slot);
        }
        progress.get(slot).answered(slice, wasFetch);
        if (slice.more()) {
            due.add(slot);
        } else {
            awaitEvents(slot);
        }
    }

    private void failed(int slot, Reply.Failure failure) {
        if (failure.code().isPassing()) {
            progress.get(slot).failed(failure);
            Future<?> unused = scheduler.schedule(() -> awaitEvents(slot), RETRY_MILLIS);
        } else {
            refusal = failure;
        }
    }

    private void requireOpenClient() {
        if (scheduler.isClosed()) {
            throw HawserException.of(Reply.Failure.of(ErrorCode.UNAVAILABLE, "the client is closed"));
        }
    }

    private boolean narrow() {
        return shards.width() <= FeedShards.WINDOW / 2 && !crowded;
    }

    private boolean stopped() {
        return closed || refusal != null || scheduler.isClosed();
    }
}
