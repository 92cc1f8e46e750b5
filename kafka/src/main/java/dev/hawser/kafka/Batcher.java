package dev.hawser.kafka;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;

/** Joins Connect's deliveries while they keep coming, so that a commit in Hawser carries more than one poll's records. */
final class Batcher {
    static final int FULL_RECORDS = 5000;
    static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Consumer<List<SinkRecord>> store;
    private final List<SinkRecord> held = new ArrayList<>();
    private long heldSince;

    Batcher(Consumer<List<SinkRecord>> store) {
        this.store = store;
    }

    /** An empty delivery stores what is held. If storing throws, this delivery is not kept, since Connect repeats it. */
    void add(Collection<SinkRecord> delivery, long nowNanos) {
        if (held.isEmpty()) {
            heldSince = nowNanos;
        }
        if (!delivery.isEmpty() && held.size() + delivery.size() < FULL_RECORDS
                && nowNanos - heldSince < LINGER_NANOS) {
            held.addAll(delivery);
        } else {
            List<SinkRecord> batch = new ArrayList<>(held);
            batch.addAll(delivery);
            store.accept(batch);
            held.clear();
        }
    }

    boolean isEmpty() {
        return held.isEmpty();
    }

    /** The offsets that pass no record which is still held. */
    Map<TopicPartition, OffsetAndMetadata> committable(Map<TopicPartition, OffsetAndMetadata> delivered) {
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>(delivered);
        for (int i = held.size() - 1; i >= 0; i--) {
            offsets.replace(partitionOf(held.get(i)), new OffsetAndMetadata(held.get(i).originalKafkaOffset()));
        }
        return offsets;
    }

    /** Their next owner gets these partitions' records again. */
    void drop(Collection<TopicPartition> partitions) {
        held.removeIf(record -> partitions.contains(partitionOf(record)));
    }

    private static TopicPartition partitionOf(SinkRecord record) {
        return new TopicPartition(record.originalTopic(), record.originalKafkaPartition());
    }
}
