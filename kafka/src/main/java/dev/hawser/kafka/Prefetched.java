package dev.hawser.kafka;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Keeps out the records that the consumer fetched ahead from a topic that has since been made again. They have no topic's id, and outlast
 * a rebalance. A seek drops them only if they begin at another offset, so the first that come are left out, and a second seek drops the rest.
 */
final class Prefetched {
    private final WorkerConsumer consumer;
    private final Map<TopicPartition, String> topicIds = new HashMap<>();
    private final Set<TopicPartition> suspect = new HashSet<>();

    Prefetched(WorkerConsumer consumer) {
        this.consumer = consumer;
    }

    /**
     * Whether to leave out the partition's last delivery, and seek to {@code start}.
     *
     * @param topicId null while the consumer knows none
     */
    boolean mustReadAgain(TopicPartition partition, @Nullable String topicId, boolean isRemade, long start) {
        String before = topicId == null ? null : topicIds.put(partition, topicId);
        if (isRemade || (before != null && !before.equals(topicId))) {
            suspect.add(partition);
            return true;
        } else if (!suspect.contains(partition)) {
            return false;
        }
        Long position = consumer.positionIfKnown(partition);
        return position == null || (position != start && suspect.remove(partition));
    }
}
