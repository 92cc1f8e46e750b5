package dev.hawser.kafka;

import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;

/** A record, and the note that its partition had when it was read. */
record Delivered(SinkRecord record, OffsetNote note) {
    static TopicPartition partitionOf(SinkRecord record) {
        return new TopicPartition(record.originalTopic(), record.originalKafkaPartition());
    }

    TopicPartition partition() {
        return partitionOf(record);
    }

    long offset() {
        return record.originalKafkaOffset();
    }
}
