package dev.hawser.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.Test;

class PartitionsTest {
    private static final TopicPartition BILLS = new TopicPartition("bills", 0);

    private Uuid topicId = new Uuid(1, 1);
    private Map<TopicPartition, OffsetAndMetadata> committed = Map.of();
    private final WorkerConsumer consumer = new WorkerConsumer(new MockConsumer<byte[], byte[]>("earliest") {
        @Override
        public synchronized Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> partitions) {
            return committed;
        }
    }, new Metadata(0, 0, 0, new LogContext(), new ClusterResourceListeners()) {
        @Override
        public Map<String, Uuid> topicIds() {
            return Map.of(BILLS.topic(), topicId);
        }
    });

    @Test
    void aTopicThatIsMadeAgainBeforeTheFirstDeliveryIsReadFromItsStart() {
        committed = Map.of(BILLS, new OffsetNote(consumer.clusterId(), topicId.toString(), TopicClaims.NO_MEMO,
                new TreeSet<>()).at(3, TopicClaims.NO_MEMO));
        Partitions partitions = new Partitions(consumer, new TopicClaims(null, Histories.ORIGINAL));
        partitions.open(List.of(BILLS));

        committed = Map.of();
        topicId = new Uuid(2, 2);
        assertEquals(Set.of(BILLS), partitions.remade());
        assertEquals(Set.of(), partitions.remade());
    }
}
