package dev.hawser.kafka;

import dev.hawser.client.HistoryGuard;
import dev.hawser.client.Reliance;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * Hands the {@link WriteMark} of each partition from one sink task to the next. A put-back has no name until its command has run, so
 * only these show a task that starts before then that records are lost.
 */
final class WriteMarks {
    /** By default a broker takes 4,096 characters beside an offset, some of which bad records need, and 1 MiB in a commit. */
    private static final int MOST_CHARS = 2200;
    private static final int COMMIT_CHARS = 400_000;

    private final String scope;
    private final Map<TopicPartition, WriteMark> unchecked = new HashMap<>();
    /** The last guard that the task could write through. */
    private @Nullable HistoryGuard trusted;

    /** @param scope the settings under which a mark counts */
    WriteMarks(String scope) {
        this.scope = scope;
    }

    void open(TopicPartition partition, @Nullable WriteMark committed) {
        if (committed != null && committed.isOf(scope)) {
            unchecked.put(partition, committed);
        }
    }

    void close(Collection<TopicPartition> partitions) {
        unchecked.keySet().removeAll(partitions);
    }

    boolean allow(HistoryGuard guard) {
        return guard == trusted && unchecked.isEmpty();
    }

    /** Has a guard that knows its shards take over from the earlier ones. The result is for {@link #trust}. */
    CompletableFuture<Map<TopicPartition, WriteMark>> handTo(HistoryGuard guard, CompletableFuture<Void> knowsShards) {
        Map<TopicPartition, WriteMark> marks = Map.copyOf(unchecked);
        List<Reliance> earlier = Stream
                .concat(marks.values().stream().distinct().map(WriteMark::reliances),
                        Stream.ofNullable(trusted == guard ? null : trusted).map(HistoryGuard::reliances))
                .flatMap(List::stream).toList();
        return knowsShards.thenCompose(known -> guard.relyOn(earlier))
                .thenCompose(
                        kept -> marks.values().stream().anyMatch(WriteMark::isDigest) ? guard.confirm() : knowsShards)
                .thenApply(current -> marks);
    }

    void trust(HistoryGuard guard, Map<TopicPartition, WriteMark> handed) {
        if (handed.values().stream().distinct()
                .anyMatch(mark -> mark.isDigest() && !mark.equals(WriteMark.digest(scope, guard.reliances())))) {
            throw doubt(
                    "all of a shard's members have restarted, and the sink has too many shards or partitions to note how far it wrote to each");
        }
        handed.forEach(unchecked::remove);
        trusted = guard;
    }

    static ConnectException doubt(String why) {
        return new ConnectException(
                "lost_in_restore: Hawser may have been put back to before this connector's offsets, since " + why
                        + ". If it was, run the put-back's command, and restart the task. If not, stop the connector, set its offsets to"
                        + " what they are, and resume it");
    }

    /** What to commit for so many partitions. A partition keeps its mark until that has been checked. */
    Function<TopicPartition, @Nullable WriteMark> toCommit(int partitions) {
        List<Reliance> own = trusted == null ? List.of() : trusted.reliances();
        WriteMark mark = own.isEmpty()
                ? null
                : WriteMark.of(scope, own, Math.min(MOST_CHARS, COMMIT_CHARS / Math.max(1, partitions)));
        return partition -> unchecked.getOrDefault(partition, mark);
    }
}
