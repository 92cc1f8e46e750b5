package dev.hawser.client.feed;

import dev.hawser.api.Anchor;
import dev.hawser.api.Cursor;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.HawserException;
import dev.hawser.client.LinkWindow;
import dev.hawser.client.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fills one page from a feed's shards, a few at a time and in turn, each with an equal share of the room left.
 *
 * <p>Going round a wide feed is dear, and most of its shards are often idle. So idle shards are passed many at a time,
 * by asking only whether they have events, and a busy one keeps its turn for longer the wider the feed is. Where many shards have a few
 * events each, such a probe brings them.
 */
final class Pager {
    /** Passing over other tenants' entries finds no events, so a page is bounded in time too. */
    private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** A turn lasts one more page for every so many shards. */
    private static final int SHARDS_A_PAGE = 64;
    /** Up to here a worker's turn lasts a page for each window of shards, or going round would take most of a busy shard's time. */
    private static final int AMPLE_PAGES = 16;
    private static final int FEWEST_PROBES = 64;
    private static final int MOST_PROBES = 1024;
    /** What all of a wave's probes may bring, and each. */
    private static final int WAVE_BYTES = FeedShards.WINDOW * Limits.PAGE_BYTES;
    private static final int PROBE_EVENTS = 128;

    private final FeedShards shards;
    private final Scheduler scheduler;
    private final @Nullable LinkWindow link;
    private final Cursor start;
    private final Cursor reached;
    /** The slots whose turn it is. */
    private final ArrayDeque<Integer> current = new ArrayDeque<>();
    private final ArrayDeque<Integer> waiting = new ArrayDeque<>();
    private final List<Slice> slices = new ArrayList<>();
    private final long began = System.nanoTime();
    private final int limit;
    private final boolean exact;
    private final Yield recent;
    /** Only a place that names its history shows that every node knows a probe with a size. */
    private boolean probesMayBring;
    private int visited;
    private final boolean turnIsOver;
    private boolean firstWave = true;
    private int probes = FEWEST_PROBES;
    /** The answers of the wave under way, in its order. Kept here and not in their futures, which a silent shard holds. */
    private final SortedMap<Integer, Fetched> arrived = new TreeMap<>();
    private boolean abandoned;
    private int count;
    private int gaps;
    private long bytes;

    Pager(FeedShards shards, Cursor start, int limit, Scheduler scheduler) {
        this(shards, start, limit, scheduler, slot -> true, new Yield(), 0, 1);
    }

    /** For a worker, which reads only some of the feed's slots, at least one. A page of several batches keeps all of its last wave. */
    Pager(FeedShards shards, Cursor start, int limit, int batches, Scheduler scheduler, IntPredicate reads,
            Yield recent) {
        this(shards, start, limit * batches, scheduler, reads, recent,
                Math.min((shards.width() - 1) / FeedShards.WINDOW, AMPLE_PAGES), batches);
    }

    private Pager(FeedShards shards, Cursor start, int limit, Scheduler scheduler, IntPredicate reads, Yield recent,
            int morePages, int batches) {
        exact = batches == 1;
        this.recent = recent;
        probesMayBring = IntStream.range(0, shards.width())
                .anyMatch(slot -> start.place(slot).history() != Anchor.UNKNOWN);
        this.shards = shards;
        this.start = start;
        this.reached = start.copy();
        this.limit = limit;
        this.scheduler = scheduler;
        link = scheduler.link();
        turnIsOver = start.pagesInTurn() >= Math.max(shards.width() / SHARDS_A_PAGE, morePages) / batches;
        IntStream.range(0, shards.width()).map(i -> (start.turn() + i) % shards.width()).filter(reads)
                .forEach(waiting::add);
    }

    CompletableFuture<FeedBatch> fill() {
        // A little too few, since what the page has no room for is fetched again.
        int enough = recent.shardsFor((limit - count) * 3 / 4);
        if (current.isEmpty() && probesMayBring && waiting.size() > FeedShards.WINDOW && enough > FeedShards.WINDOW
                && limit >= PROBE_EVENTS) {
            int wave = beginTurns(Math.min(enough, firstWave ? MOST_PROBES : probes));
            probes = Math.min(4 * Math.max(wave, FEWEST_PROBES), MOST_PROBES);
            return ask(wave, PROBE_EVENTS,
                    (int) Math.max(1, (link == null ? WAVE_BYTES : link.scale(WAVE_BYTES)) / wave));
        }
        if (current.isEmpty() && !firstWave && waiting.size() > FeedShards.WINDOW) {
            int wave = beginTurns(probes);
            probes = Math.min(4 * probes, MOST_PROBES);
            return ask(wave, 0, 0);
        }
        int wave = current.isEmpty() ? beginTurns(FeedShards.WINDOW) : Math.min(current.size(), FeedShards.WINDOW);
        int share = Math.min(Limits.PAGE_EVENTS, (limit - (exact ? count : 0) + wave - 1) / wave);
        // Any number of the events fetched may be of other types.
        return ask(wave, shards.scope().types().isEmpty() ? share : Limits.PAGE_EVENTS, 0);
    }

    /** Lets go of what has come, and of what still does. The page then fails. */
    synchronized void abandon() {
        abandoned = true;
        Stream.concat(slices.stream(), arrived.values().stream()).forEach(this::release);
        slices.clear();
        arrived.clear();
    }

    private void release(Fetched fetched) {
        if (fetched instanceof Slice slice) {
            shards.sender().release(slice.events());
        }
    }

    private int beginTurns(int most) {
        while (current.size() < most && !waiting.isEmpty()) {
            current.add(waiting.remove());
            visited++;
        }
        return current.size();
    }

    private CompletableFuture<FeedBatch> ask(int wave, int share, int mostBytes) {
        List<Integer> slots = current.stream().limit(wave).toList();
        boolean fetches = share > 0 && mostBytes == 0;
        IntFunction<CompletableFuture<Boolean>> fetch = rank -> shards
                .fetch(reached.place(slots.get(rank)), share, 0, mostBytes).thenApply(reply -> arrive(rank, reply));
        CompletableFuture<Void> asked = fetches && link != null
                ? new Wave(scheduler, link, wave, fetch, this::isLate).start()
                : CompletableFuture
                        .allOf(IntStream.range(0, wave).mapToObj(fetch).toArray(CompletableFuture<?>[]::new));
        return asked.thenComposeAsync(done -> {
            FeedBatch page = absorb(fetches);
            return page == null ? fill() : CompletableFuture.completedFuture(page);
        }, scheduler);
    }

    private boolean isLate() {
        return System.nanoTime() - began >= LONGEST_NANOS;
    }

    /** Returns whether it is a page. */
    private synchronized boolean arrive(int rank, Fetched reply) {
        if (abandoned) {
            release(reply);
        } else {
            arrived.put(rank, reply);
        }
        return reply instanceof Slice;
    }

    /** Null if the page needs another wave. */
    private synchronized @Nullable FeedBatch absorb(boolean fetched) {
        if (abandoned) {
            throw new CancellationException();
        }
        List<Fetched> replies = List.copyOf(arrived.values());
        arrived.clear();
        // Also from shards that this page has no room for: a reader should not go on with a cursor that is refused.
        for (Fetched reply : replies) {
            if (reply instanceof Fetched.Refused refused && !refused.failure().code().isPassing()) {
                throw HawserException.of(refused.failure());
            }
        }
        Reply.Failure trouble = null;
        boolean busy = false;
        for (int i = 0; i < replies.size() && !(exact && full()); i++) {
            int slot = current.remove();
            Fetched reply = replies.get(i);
            if (!(reply instanceof Fetched.Refused refused)) {
                Slice slice = reply.expect(Slice.class);
                busy |= slice.more();
                take(exact ? slice.first(limit - count, shards.scope().wholeAppends()) : slice);
            } else if (fetched) {
                trouble = refused.failure();
                waiting.add(slot);
            } else {
                // The shards before it must still give their events.
                current.add(slot);
            }
        }
        firstWave = false;
        recent.found(count, full() && busy ? 1 : Math.max(1, visited - current.size()));
        if (trouble != null && count == 0) {
            throw HawserException.of(trouble);
        }
        if (current.isEmpty() && waiting.isEmpty()) {
            return new FeedBatch(start, slices, false);
        }
        if (trouble == null && !full() && !isLate()) {
            return null;
        }
        // A busy shard that a probe has only begun on would otherwise wait a whole round for the rest.
        int next = (fetched && turnIsOver) || current.isEmpty()
                ? (current.isEmpty() ? waiting : current).element()
                : Collections.min(current,
                        Comparator.comparingInt(slot -> Math.floorMod(slot - start.turn(), shards.width())));
        start.turnTo(next, turnIsOver ? 0 : start.pagesInTurn() + 1);
        return new FeedBatch(start, slices, true);
    }

    private void take(Slice slice) {
        int slot = slice.end().slot();
        slices.add(slice);
        probesMayBring |= slice.end().history() != Anchor.UNKNOWN;
        reached.moveTo(slice.end());
        count += slice.events().size();
        gaps += slice.gaps().size();
        bytes += StoredEvent.dataBytes(slice.events());
        if (slice.more()) {
            (firstWave && turnIsOver ? waiting : current).add(slot);
        }
    }

    private boolean full() {
        return count >= limit || bytes >= Feeds.PAGE_BYTES || gaps >= Limits.PAGE_EVENTS;
    }
}
