package dev.hawser.kafka;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Holds every record from its delivery until it is stored, and so knows which offsets may be committed. It joins deliveries while
 * they keep coming, so that a commit in Hawser carries more than one poll's records.
 */
final class Batcher {
    static final int FULL_RECORDS = 5000;
    static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final List<Delivered> held = new ArrayList<>();
    /** Partitions whose records were dropped, and have not come again. Connect may count those as delivered, or another task may be past them. */
    private final Set<TopicPartition> dropped = new HashSet<>();
    private long heldSince;
    private boolean due;

    void add(Collection<Delivered> delivery, long nowNanos) {
        if (held.isEmpty()) {
            heldSince = nowNanos;
            due = false;
        }
        held.addAll(delivery);
        if (!dropped.isEmpty()) {
            delivery.forEach(record -> dropped.remove(record.partition()));
        }
        due |= delivery.isEmpty() || held.size() >= FULL_RECORDS || nowNanos - heldSince >= LINGER_NANOS;
    }

    boolean isEmpty() {
        return held.isEmpty();
    }

    /** Whether it holds records that should wait for no more. */
    boolean isDue() {
        return due && !held.isEmpty();
    }

    List<Delivered> records() {
        return List.copyOf(held);
    }

    /** So many of the first records are stored, or have been reported as bad. */
    void release(int count) {
        held.subList(0, count).clear();
    }

    /** The offsets that pass no record which is not stored. */
    Map<TopicPartition, Long> committable(Map<TopicPartition, OffsetAndMetadata> delivered) {
        Map<TopicPartition, Long> lowest = new HashMap<>();
        held.forEach(record -> lowest.merge(record.partition(), record.offset(), Math::min));
        Map<TopicPartition, Long> offsets = new HashMap<>();
        delivered.forEach((partition, end) -> offsets.put(partition,
                Math.min(end.offset(), lowest.getOrDefault(partition, Long.MAX_VALUE))));
        offsets.keySet().removeAll(dropped);
        return offsets;
    }

    /** Their next owner gets these partitions' records again. Returns whether it held any. */
    boolean drop(Collection<TopicPartition> partitions) {
        held.stream().map(Delivered::partition).filter(partitions::contains).forEach(dropped::add);
        return held.removeIf(record -> partitions.contains(record.partition()));
    }

    /** These partitions' last delivery was left out, and they are read again. */
    void rewind(Collection<TopicPartition> partitions) {
        dropped.addAll(partitions);
    }
}
