package dev.hawser.kafka;

import static dev.hawser.kafka.Await.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Times each connector on a backlog. It runs only when it is named: docs/using/kafka.md has the command. */
class Throughput {
    private static final List<String> JVM = List.of("-Xmx1g", "-Xms1g");
    /** Each is records, keys, bytes in a record, and sink tasks. The first warms the JVMs up. */
    private static final String LOADS = System.getProperty("loads", "400000,400000,200,1 600000,10,200,1"
            + " 400000,400000,200,1 150000,10,2000,1 150000,150000,2000,1");

    @Test
    void run(@TempDir Path dir) throws Exception {
        try (Broker broker = new Broker(dir, JVM);
                ConnectWorker worker = new ConnectWorker(dir, broker, JVM, true);
                Hawser hawser = Hawser.ofThreeNodes(dir, Integer.getInteger("shards", 8))) {
            int runs = 0;
            for (String load : LOADS.split(" ", -1)) {
                String name = "load-" + runs++;
                hawser.createTenant(name, Integer.getInteger("shards", 8));
                String[] parts = load.split(",", -1);
                int records = Integer.parseInt(parts[0]);
                fill(broker, name, records, Integer.parseInt(parts[1]), Integer.parseInt(parts[2]));

                worker.put(name,
                        hawser.sink(name, "tasks.max=" + parts[3]));
                long sink = rate(records, () -> broker.committedBy(name));

                broker.createTopic(name + "-out", 4);
                try (KafkaConsumer<String, String> consumer = broker.consumer(name + "-out")) {
                    worker.put(name + "-out",
                            hawser.source(name));
                    AtomicLong read = new AtomicLong();
                    long source = rate(records, () -> read.addAndGet(drain(consumer)));
                    System.out.printf("%s: sink %d/s, source %d/s%n", load, sink, source);
                }
                worker.deleteConnectors();
                broker.admin.deleteTopics(List.of(name, name + "-out")).all().get();
            }
        }
    }

    private static void fill(Broker broker, String topic, int records, int keys, int bytes) throws Exception {
        broker.createTopic(topic, 4);
        String line = "{\"sku\":\"A-1234\",\"cents\":1200,\"count\":3},";
        String value = "[" + line.repeat(bytes / line.length()) + "0]";
        for (int i = 0; i < records; i++) {
            broker.producer.send(new ProducerRecord<>(topic, "key-" + i % keys, value));
        }
        broker.producer.flush();
    }

    private static long drain(KafkaConsumer<String, String> consumer) {
        long count = 0;
        for (int got; (got = consumer.poll(Duration.ofMillis(5)).count()) > 0;) {
            count += got;
        }
        return count;
    }

    /** From the first progress that is seen, so that the task's start does not count. */
    private static long rate(long records, Callable<Long> progress) throws Exception {
        eventually(() -> assertTrue(progress.call() > 0));
        long first = progress.call();
        long began = System.nanoTime();
        eventually(() -> assertEquals(records, progress.call()));
        return (records - first) * 1_000_000_000 / (System.nanoTime() - began);
    }
}
