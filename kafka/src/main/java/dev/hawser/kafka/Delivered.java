package dev.hawser.kafka;

import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;

/** A record, and the ids of the Kafka cluster and the topic that it was read from. */
record Delivered(SinkRecord record, String clusterId, String topicId) {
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
