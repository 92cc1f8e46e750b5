package dev.hawser.kafka;

import static dev.hawser.kafka.Await.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.cli.cluster.Ports;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A Kafka cluster of one process, and its clients. */
final class Broker implements AutoCloseable {
    final String address;
    final KafkaProcess process;
    final Admin admin;
    final KafkaProducer<String, String> producer;

    Broker(Path dir, List<String> jvmOptions) throws Exception {
        int port = Ports.freeBase(1);
        address = "127.0.0.1:" + port;
        String settings = Files.writeString(dir.resolve("broker.properties"), """
                process.roles=broker,controller
                node.id=1
                listeners=PLAINTEXT://%1$s,CONTROLLER://127.0.0.1:%2$d
                controller.listener.names=CONTROLLER
                controller.quorum.voters=1@127.0.0.1:%2$d
                log.dirs=%3$s
                message.max.bytes=4000000
                log.segment.delete.delay.ms=1000
                group.initial.rebalance.delay.ms=0
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                transaction.state.log.num.partitions=1
                """.formatted(address, port + 1, dir.resolve("broker"))).toString();
        Path log = dir.resolve("broker.log");
        KafkaProcess format = new KafkaProcess(log, jvmOptions, "kafka.tools.StorageTool", "format", "--config",
                settings,
                "--cluster-id", Uuid.randomUuid().toString());
        assertEquals(0, format.waitFor(), format.log());
        process = new KafkaProcess(log, jvmOptions, "kafka.Kafka", settings);
        admin = Admin.create(Map.of("bootstrap.servers", address, "default.api.timeout.ms", 180_000));
        producer = newProducer();
    }

    KafkaProducer<String, String> newProducer() {
        return new KafkaProducer<>(Map.of("bootstrap.servers", address, "max.request.size", 4_000_000, "batch.size",
                256 << 10, "max.in.flight.requests.per.connection", 1), new StringSerializer(), new StringSerializer());
    }

    void createTopic(String name, int partitions) throws Exception {
        admin.createTopics(List.of(new NewTopic(name, partitions, (short) 1))).all().get();
    }

    void send(String topic, String key, String value) throws Exception {
        producer.send(new ProducerRecord<>(topic, key, value)).get();
    }

    /** How many records a sink's committed offsets have passed. */
    long committedBy(String sink) throws Exception {
        return admin.listConsumerGroupOffsets("connect-" + sink).partitionsToOffsetAndMetadata().get().values().stream()
                .mapToLong(OffsetAndMetadata::offset).sum();
    }

    /** At the start of all of a topic's partitions. It sees no aborted transaction. */
    KafkaConsumer<String, String> consumer(String topic) throws Exception {
        KafkaConsumer<String, String> consumer = new KafkaConsumer<>(
                Map.of("bootstrap.servers", address, "isolation.level", "read_committed", "auto.offset.reset",
                        "earliest"),
                new StringDeserializer(), new StringDeserializer());
        eventually(() -> assertTrue(consumer.listTopics().containsKey(topic), topic));
        consumer.assign(consumer.partitionsFor(topic).stream().map(each -> new TopicPartition(topic, each.partition()))
                .toList());
        return consumer;
    }

    List<ConsumerRecord<String, String>> read(String topic, int atLeast) throws Exception {
        return read(topic, records -> records.size() >= atLeast);
    }

    List<ConsumerRecord<String, String>> read(String topic, Predicate<List<ConsumerRecord<String, String>>> enough)
            throws Exception {
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer = consumer(topic)) {
            eventually(() -> {
                consumer.poll(Duration.ofMillis(200)).forEach(records::add);
                assertTrue(enough.test(records), topic + " has only " + records.size() + " records");
            });
        }
        return records;
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
        admin.close(Duration.ZERO);
        process.close();
    }
}
