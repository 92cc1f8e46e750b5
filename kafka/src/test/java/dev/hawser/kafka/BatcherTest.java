package dev.hawser.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;

class BatcherTest {
    private final List<List<SinkRecord>> stored = new ArrayList<>();
    private boolean down;
    private final Batcher batcher = new Batcher(batch -> {
        if (down) {
            throw new RetriableException("down");
        }
        stored.add(batch);
    });

    @Test
    void aBatchEndsWhenItIsFullOrOldOrNothingMoreComes() {
        batcher.add(records(0, 0, 1), 0);
        batcher.add(records(0, 1, Batcher.FULL_RECORDS), 0);
        batcher.add(records(1, 0, 1), 0);
        batcher.add(records(1, 1, 2), Batcher.LINGER_NANOS);
        batcher.add(records(2, 0, 1), Batcher.LINGER_NANOS);
        batcher.add(List.of(), Batcher.LINGER_NANOS);
        assertEquals(List.of(records(0, 0, Batcher.FULL_RECORDS), records(1, 0, 2), records(2, 0, 1)), stored);
    }

    @Test
    void noOffsetPassesARecordUntilItIsStored() {
        batcher.add(records(0, 5, 8), 0);
        down = true;
        assertThrows(RetriableException.class, () -> batcher.add(records(0, 8, 9), Batcher.LINGER_NANOS));
        assertEquals(offsets(5, 3), batcher.committable(offsets(8, 3)));

        down = false;
        batcher.add(records(0, 8, 9), Batcher.LINGER_NANOS);
        assertEquals(List.of(records(0, 5, 9)), stored);
        assertEquals(offsets(9, 3), batcher.committable(offsets(9, 3)));
    }

    @Test
    void aRevokedPartitionLeavesTheOthersRecords() {
        batcher.add(records(0, 0, 2), 0);
        batcher.add(records(1, 0, 2), 0);
        batcher.drop(List.of(new TopicPartition("bills", 0)));
        batcher.add(List.of(), 0);
        assertEquals(List.of(records(1, 0, 2)), stored);
    }

    /** As they are after a transformation has renamed their topic. */
    private static List<SinkRecord> records(int partition, int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(offset -> new SinkRecord("bills", partition, null, "k", null, "1", offset)
                        .newRecord("renamed", 9, null, "k", null, "1", null))
                .toList();
    }

    private static Map<TopicPartition, OffsetAndMetadata> offsets(long first, long second) {
        return Map.of(new TopicPartition("bills", 0), new OffsetAndMetadata(first), new TopicPartition("bills", 1),
                new OffsetAndMetadata(second));
    }
}
