package dev.hawser.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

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
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;

class PartitionsTest {
    private static final TopicPartition BILLS = new TopicPartition("bills", 0);

    private long position = 3;
    private Uuid topicId = new Uuid(1, 1);
    private Map<TopicPartition, OffsetAndMetadata> committed = Map.of();
    private final WorkerConsumer consumer = new WorkerConsumer(new MockConsumer<byte[], byte[]>("earliest") {
        @Override
        public synchronized Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> partitions) {
            return committed;
        }

        @Override
        public synchronized void commitSync(Map<TopicPartition, OffsetAndMetadata> offsets) {
            committed = offsets;
        }

        @Override
        public synchronized long position(TopicPartition partition) {
            return position;
        }
    }, new Metadata(0, 0, 0, new LogContext(), new ClusterResourceListeners()) {
        @Override
        public Map<String, Uuid> topicIds() {
            return Map.of(BILLS.topic(), topicId);
        }
    });
    private final Partitions partitions = new Partitions(consumer, new TopicClaims(null, Histories.ORIGINAL),
            new WriteMarks("sink"));

    private void open() {
        committed = Map.of(BILLS, new OffsetNote(consumer.clusterId(), topicId.toString(), TopicClaims.NO_MEMO,
                new TreeSet<>(Set.of(4L, 9L))).at(3, TopicClaims.NO_MEMO, WriteMark.digest("sink", List.of())));
        partitions.open(List.of(BILLS));
    }

    @Test
    void aPartitionWhoseRecordsHaveYetToComeAgainKeepsItsNote() {
        open();
        assertEquals(committed, partitions.toCommit(Map.of(), Set.of(BILLS)));
    }

    @Test
    void aTopicThatIsMadeAgainBeforeTheFirstDeliveryIsReadFromItsStart() {
        open();
        committed = Map.of();
        topicId = new Uuid(2, 2);
        assertReadsTwiceFromTheStart();
    }

    @Test
    void soIsOneWhoseNoteWentWithItDuringARebalance() {
        open();
        assertEquals(Map.of(), partitions.rewinds());
        partitions.close(List.of(BILLS));
        committed = Map.of();
        topicId = new Uuid(2, 2);
        position = 0;
        partitions.open(List.of(BILLS));
        assertReadsTwiceFromTheStart();
    }

    @Test
    void noVerdictOutlastsATruncationOfItsPartition() {
        open();
        Delivered bad = deliver(9);
        assertTrue(partitions.isCondemned(bad));
        for (int pass = 0; pass < 2; pass++) {
            // The second is of a batch that was still under way.
            assertTrue(partitions.condemn(List.of(bad)));
            Delivered other = deliver(4 + pass);
            assertFalse(partitions.isSettled(other) || partitions.isCondemned(other));
            assertEquals(4, partitions.toCommit(Map.of(BILLS, 4L), Set.of(BILLS)).get(BILLS).offset());
        }
        assertFalse(partitions.isCondemned(deliver(9)));
    }

    private Delivered deliver(long offset) {
        return partitions.label(List.of(new SinkRecord(BILLS.topic(), 0, null, null, null, null, offset)), Set.of())
                .getFirst();
    }

    /** The first records that come may have been fetched from the old topic. */
    private void assertReadsTwiceFromTheStart() {
        for (int pass = 0; pass < 2; pass++) {
            assertEquals(Map.of(BILLS, 0L), partitions.rewinds());
            position = 0;
            assertEquals(Map.of(), partitions.rewinds());
            position = 500;
        }
        assertEquals(Map.of(), partitions.rewinds());
    }
}
