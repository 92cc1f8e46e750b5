package dev.hawser.client.feed;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Gap;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.api.StoredEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** In-memory shards that answer feed requests as replicas do, including ones that lag or fail. */
final class FakeShards implements Feeds.Sender {
    final ShardRange range;
    private final Map<Integer, List<List<StoredEvent>>> logs = new HashMap<>();
    private final Map<String, Long> versions = new HashMap<>();
    private final List<Runnable> parked = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);
    final AtomicInteger pagesServed = new AtomicInteger();
    final AtomicInteger eventsServed = new AtomicInteger();
    final AtomicInteger asked = new AtomicInteger();
    volatile double flakiness;
    volatile int deadShard = -1;
    volatile boolean revoked;
    /** The entries before this are only in an archive that does not answer. */
    volatile long unreachableBefore;
    /** Unknown, as before level 4, when a node may refuse a request with a size. */
    volatile int history = Anchor.UNKNOWN;
    /** These never answer, as a shard without a majority does not until the client's deadline. */
    final Set<Integer> silent = ConcurrentHashMap.newKeySet();

    final Set<StoredEvent> expired = ConcurrentHashMap.newKeySet();

    /** By shard, how many entries a recovery has kept. */
    private final Map<Integer, Integer> cuts = new HashMap<>();

    FakeShards(int width) {
        range = new ShardRange(width / 2, width, width + 3);
    }

    Feeds feeds(String cluster) {
        return new Feeds(this, "key", cluster, ForkJoinPool.commonPool());
    }

    List<StoredEvent> append(String tenant, String stream, int count) {
        return append(tenant, stream, count, "");
    }

    synchronized List<StoredEvent> append(String tenant, String stream, int count, String type) {
        List<List<StoredEvent>> log = log(range.shardOf(stream));
        List<StoredEvent> entry = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            long version = versions.merge(tenant + "/" + stream, 1L, Long::sum);
            entry.add(
                    new StoredEvent(tenant, stream, version, log.size() + 1, 0, Event.json("e" + version, type, "1")));
        }
        log.add(entry);
        wake();
        return entry;
    }

    /** Drops a shard's newest entries, as putting back an older copy does. */
    synchronized void restore(int shard, int entries) {
        log(shard).subList(entries, log(shard).size()).clear();
    }

    /** The same, as a recovery does, which readers are told of. */
    synchronized void recover(int shard, int entries) {
        restore(shard, entries);
        cuts.put(shard, entries);
    }

    synchronized int length(int shard) {
        return log(shard).size();
    }

    synchronized void wake() {
        List<Runnable> woken = List.copyOf(parked);
        parked.clear();
        woken.forEach(Runnable::run);
    }

    /** A stream name that lives on the shard. */
    String streamOn(int shard) {
        return IntStream.iterate(0, i -> i + 1).mapToObj(i -> "s" + i).filter(name -> range.shardOf(name) == shard)
                .findFirst().orElseThrow();
    }

    @Override
    public synchronized CompletableFuture<Reply> send(Request request) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        if (request instanceof Request.Feed feed) {
            asked.incrementAndGet();
            answer(feed, reply);
        } else if (request instanceof Request.Locate) {
            reply.complete(new Reply.Located(range));
        } else {
            reply.complete(new Reply.Routes(1, List.of(), Collections.nCopies(range.shardCount(), List.of(1))));
        }
        return reply;
    }

    private void answer(Request.Feed feed, CompletableFuture<Reply> reply) {
        if (silent.contains(feed.shard())) {
            return;
        }
        if (feed.seen().index() > 0 && feed.seen().index() < unreachableBefore) {
            return;
        }
        if (revoked) {
            reply.complete(Reply.Failure.of(ErrorCode.UNAUTHENTICATED, "revoked"));
            return;
        }
        if (feed.shard() == deadShard || (feed.mostBytes() != 0 && history == Anchor.UNKNOWN)
                || random.nextDouble() < flakiness / 4) {
            reply.complete(Reply.Failure.of(ErrorCode.UNAVAILABLE, "no leader"));
            return;
        }
        List<List<StoredEvent>> log = log(feed.shard());
        long seen = feed.seen().index();
        if (seen > log.size() || !feed.seen().matches(anchor(log, seen))) {
            reply.complete(cuts.containsKey(feed.shard())
                    ? new Reply.Failure(ErrorCode.LOST_IN_RESTORE, "lost", 0, cuts.get(feed.shard()))
                    : Reply.Failure.of(ErrorCode.BAD_TOKEN, "another history"));
            return;
        }
        boolean lags = feed.waitMillis() > 0 && random.nextDouble() < flakiness;
        int commit = lags ? random.nextInt((int) seen, log.size() + 1) : log.size();
        if (!lags && commit <= feed.after() && feed.waitMillis() > 1) {
            parked.add(() -> answer(feed, reply));
            return;
        }
        List<StoredEvent> events = new ArrayList<>();
        List<Gap> gaps = new ArrayList<>();
        int through = (int) Math.min(feed.after(), commit);
        while (through < commit && events.size() + gaps.size() < feed.limit()) {
            log.get(through++).stream()
                    .filter(event -> feed.tenant() == null || feed.tenant().equals(event.tenant()))
                    .filter(event -> feed.stream() == null || feed.stream().equals(event.stream()))
                    .forEach(event -> {
                        if (expired.contains(event)) {
                            gaps.add(new Gap(event.tenant(), event.stream(), Gap.Reason.EXPIRED, event.index(), 0, 1));
                        } else {
                            events.add(event);
                        }
                    });
        }
        eventsServed.addAndGet(events.size());
        pagesServed.addAndGet(events.isEmpty() ? 0 : 1);
        reply.complete(new Reply.FeedPage(events, through, through < commit, LongStream
                .rangeClosed(Math.min(feed.after(), through), through).mapToObj(index -> anchor(log, index)).toList(),
                history, List.of(), gaps));
    }

    /** Each entry is another object, so its identity can stand for its hash. */
    private static Anchor anchor(List<List<StoredEvent>> log, long index) {
        return index == 0 ? Anchor.START : new Anchor(index, System.identityHashCode(log.get((int) index - 1)) | 1);
    }

    private List<List<StoredEvent>> log(int shard) {
        return logs.computeIfAbsent(shard, unused -> new ArrayList<>());
    }
}
