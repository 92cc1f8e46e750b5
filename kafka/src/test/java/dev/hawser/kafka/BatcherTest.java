package dev.hawser.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;

class BatcherTest {
    private final Batcher batcher = new Batcher();

    @Test
    void aBatchEndsWhenItIsFullOrOldOrNothingMoreComes() {
        assertEquals(List.of(), deliver(records(0, 0, 1), 0));
        assertEquals(records(0, 0, Batcher.FULL_RECORDS), deliver(records(0, 1, Batcher.FULL_RECORDS), 0));
        assertEquals(List.of(), deliver(records(1, 0, 1), 0));
        assertEquals(records(1, 0, 2), deliver(records(1, 1, 2), Batcher.LINGER_NANOS));
        assertEquals(List.of(), deliver(records(2, 0, 1), Batcher.LINGER_NANOS));
        assertEquals(records(2, 0, 1), deliver(List.of(), Batcher.LINGER_NANOS));
    }

    @Test
    void noOffsetPassesARecordUntilItIsStored() {
        batcher.add(records(0, 5, 8), 0);
        batcher.add(records(0, 8, 9), Batcher.LINGER_NANOS);
        assertEquals(offsets(5, 3), batcher.committable(delivered(9, 3)));
        batcher.release(3);
        assertEquals(offsets(8, 3), batcher.committable(delivered(9, 3)));
        batcher.release(1);
        assertEquals(offsets(9, 3), batcher.committable(delivered(9, 3)));
    }

    @Test
    void aRevokedPartitionLeavesTheOthersRecords() {
        batcher.add(records(0, 0, 2), 0);
        batcher.add(records(1, 0, 2), 0);
        batcher.drop(List.of(new TopicPartition("bills", 0)));
        assertEquals(records(1, 0, 2), deliver(List.of(), 0));
    }

    @Test
    void nothingIsCommittedOfADroppedPartitionUntilItComesAgain() {
        batcher.add(records(0, 5, 8), 0);
        batcher.drop(List.of(new TopicPartition("bills", 0)));
        assertEquals(Map.of(new TopicPartition("bills", 1), 3L),
                batcher.committable(delivered(8, 3)));
        batcher.add(records(0, 5, 8), 0);
        batcher.release(3);
        assertEquals(offsets(8, 3), batcher.committable(delivered(8, 3)));
    }

    /** Returns what is then stored. */
    private List<Delivered> deliver(List<Delivered> delivery, long nowNanos) {
        batcher.add(delivery, nowNanos);
        List<Delivered> batch = batcher.isDue() ? batcher.records() : List.of();
        batcher.release(batch.size());
        return batch;
    }

    /** As they are after a transformation has renamed their topic. */
    private static List<Delivered> records(int partition, int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(offset -> new SinkRecord("bills", partition, null, "k", null, "1", offset)
                        .newRecord("renamed", 9, null, "k", null, "1", null))
                .map(record -> new Delivered(record,
                        new OffsetNote("kafka", "topic", TopicClaims.NO_MEMO, new TreeSet<>())))
                .toList();
    }

    private static Map<TopicPartition, Long> offsets(long first, long second) {
        return Map.of(new TopicPartition("bills", 0), first, new TopicPartition("bills", 1), second);
    }

    private static Map<TopicPartition, OffsetAndMetadata> delivered(long first, long second) {
        return Map.of(new TopicPartition("bills", 0), new OffsetAndMetadata(first), new TopicPartition("bills", 1),
                new OffsetAndMetadata(second));
    }
}
