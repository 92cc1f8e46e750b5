package dev.hawser.client.feed;

import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The shards that a worker reads on without. A page waits for every shard in it, so when one is slow they are all asked a
 * question that takes no work, and those that leave it unanswered are out until they answer.
 */
final class Outages {
    private static final int PATIENCE_MILLIS = 500;
    private static final long LONGEST_LATENESS_NANOS = TimeUnit.SECONDS.toNanos(4);
    /** Lateness is forgotten this many times more slowly than time passes. */
    private static final int LATENESS_MEMORY = 16;

    /** @param before why the shard's last probe failed, or null if this is its first */
    private record Probe(CompletableFuture<Reply> answer, Reply.@Nullable Failure before) {
        Reply.@Nullable Failure failure() {
            return answer.getNow(null) instanceof Reply.Failure failure && failure.code().isPassing() ? failure : null;
        }

        boolean isAnswered() {
            return answer.isDone() && failure() == null;
        }

        boolean isUndecided() {
            return before == null && failure() == null;
        }
    }

    private final FeedShards shards;
    /** By slot. An answered one stays until a page has come, so that a shard which is only slow is waited for. */
    private final Map<Integer, Probe> probes = new HashMap<>();
    private final AtomicLong lateUntil = new AtomicLong(System.nanoTime());

    Outages(FeedShards shards) {
        this.shards = shards;
    }

    /** Asks again where that has failed, and returns which of a worker's slots it can read now. */
    IntPredicate review(Cursor at, IntPredicate owned) {
        probes.keySet().removeIf(slot -> !owned.test(slot));
        probes.replaceAll((slot, probe) -> probe.failure() == null ? probe : probe(at, slot, probe.failure()));
        return slot -> owned.test(slot) && !isOut(slot);
    }

    boolean isOut(int slot) {
        Probe probe = probes.get(slot);
        return probe != null && !probe.isAnswered();
    }

    /** Whether it is out, and has failed a probe. Until then its answer may only be queued on a busy link. */
    boolean isDown(int slot) {
        Probe probe = probes.get(slot);
        return probe != null && !probe.isAnswered() && !probe.isUndecided();
    }

    /** The page of these slots, or null if it is given up because one of them has turned out not to answer. */
    @Nullable
    FeedBatch await(Pager pager, Cursor at, int[] slots) {
        CompletableFuture<FeedBatch> page = pager.fill();
        if (!Feeds.endsWithin(page, PATIENCE_MILLIS)) {
            CompletableFuture<Void> answers = CompletableFuture.allOf(IntStream.of(slots)
                    .mapToObj(slot -> probes.computeIfAbsent(slot, same -> probe(at, slot, null)).answer)
                    .toArray(CompletableFuture<?>[]::new));
            Feeds.endsWithin(CompletableFuture.anyOf(page, answers), PATIENCE_MILLIS + slackMillis());
            if (!page.isDone() && IntStream.of(slots).anyMatch(this::isOut)) {
                pager.abandon();
                return null;
            }
        }
        try {
            return Feeds.await(page);
        } finally {
            IntStream.of(slots).forEach(probes::remove);
        }
    }

    /** Whether a shard is left out that may be only slow, so that an empty batch would be too early. */
    boolean isUndecided() {
        return probes.values().stream().anyMatch(Probe::isUndecided);
    }

    /** Why some shard is out, or null. */
    Reply.@Nullable Failure trouble() {
        for (Map.Entry<Integer, Probe> each : probes.entrySet()) {
            Probe probe = each.getValue();
            if (!probe.isAnswered()) {
                Reply.Failure cause = probe.answer.isDone() ? probe.failure() : probe.before;
                return cause != null
                        ? cause
                        : Reply.Failure.of(ErrorCode.UNAVAILABLE,
                                "no replica of shard " + shards.ids().get(each.getKey()) + " answers");
            }
        }
        return null;
    }

    private Probe probe(Cursor at, int slot, Reply.@Nullable Failure before) {
        long askedAt = System.nanoTime();
        return new Probe(shards.ask(at.place(slot), 0, 0).thenApply(reply -> {
            if (before == null && !(reply instanceof Reply.Failure)) {
                long now = System.nanoTime();
                long until = now + LATENESS_MEMORY * Math.min(now - askedAt, LONGEST_LATENESS_NANOS);
                lateUntil.updateAndGet(known -> until - known > 0 ? until : known);
            }
            return reply;
        }), before);
    }

    /** Twice what probes have lately taken. On a busy link they queue, and a page that is given up only adds to the queue. */
    private long slackMillis() {
        return 2 * TimeUnit.NANOSECONDS.toMillis(Math.max(0, lateUntil.get() - System.nanoTime())) / LATENESS_MEMORY;
    }
}
