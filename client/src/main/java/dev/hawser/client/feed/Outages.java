package dev.hawser.client.feed;

import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The shards that a worker reads on without. A page waits for every shard in it, so when one is slow they are all asked a
 * question that takes no work, and those that leave it unanswered are out until they answer.
 */
final class Outages {
    private static final int PATIENCE_MILLIS = 500;

    /** @param before why the shard's last probe failed, or null if this is its first */
    private record Probe(CompletableFuture<Reply> answer, Reply.@Nullable Failure before) {
        Reply.@Nullable Failure failure() {
            return answer.getNow(null) instanceof Reply.Failure failure && failure.code().isPassing() ? failure : null;
        }

        boolean isAnswered() {
            return answer.isDone() && failure() == null;
        }
    }

    private final FeedShards shards;
    /** By slot. An answered one stays until a page has come, so that a shard which is only slow is waited for. */
    private final Map<Integer, Probe> probes = new HashMap<>();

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

    /** The page of these slots, or null if it is given up because one of them has turned out not to answer. */
    @Nullable
    FeedBatch await(Pager pager, Cursor at, int[] slots) {
        CompletableFuture<FeedBatch> page = pager.fill();
        if (!Feeds.endsWithin(page, PATIENCE_MILLIS)) {
            CompletableFuture<Void> answers = CompletableFuture.allOf(IntStream.of(slots)
                    .mapToObj(slot -> probes.computeIfAbsent(slot, same -> probe(at, slot, null)).answer)
                    .toArray(CompletableFuture<?>[]::new));
            Feeds.endsWithin(CompletableFuture.anyOf(page, answers), PATIENCE_MILLIS);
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
        return probes.values().stream().anyMatch(probe -> probe.before == null && probe.failure() == null);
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
        return new Probe(shards.ask(at.place(slot), 0, 0), before);
    }
}
