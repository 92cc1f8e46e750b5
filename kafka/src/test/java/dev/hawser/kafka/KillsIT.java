package dev.hawser.kafka;

import static dev.hawser.kafka.Await.eventually;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.StoredEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Records go from Kafka to Hawser and back, while each process in turn is killed. */
class KillsIT extends Rig {
    private static final int KEYS = 20;

    /** Each key gets the numbers below this. */
    private volatile int rounds;
    private volatile boolean ended;

    @Test
    void eachRecordArrivesOnceAndInOrder() throws Exception {
        hawser.createTenant("trip", 8);
        broker.createTopic("trip", 4);
        broker.createTopic("trip-out", 3);
        worker.put("trip-in", hawser.sink("trip", "tasks.max=2"));
        worker.put("trip-out", hawser.source("trip", "exactly.once.support=required"));
        FutureTask<Void> load = new FutureTask<>(this::produce);
        new Thread(load).start();
        try {
            breakEachPart();
        } finally {
            ended = true;
        }
        load.get();

        eventually(() -> assertEquals((long) rounds * KEYS, broker.committedBy("trip-in")));
        assertWhole(hawser.events("trip"), StoredEvent::stream, stored -> stored.event().text());
        assertWhole(awaitRound(rounds - 1), ConsumerRecord::key, ConsumerRecord::value);
    }

    private void breakEachPart() throws Exception {
        awaitRound(rounds);
        hawser.cluster.kill(1);
        awaitRound(rounds);

        // With no majority, the worker dies holding records that it could not store, and starts again in the outage.
        hawser.cluster.kill(2);
        awaitLog(worker.process.log().length(), "Hawser takes no writes");
        worker.process.kill();
        int logged = worker.process.log().length();
        worker.process.start();
        awaitLog(logged, "Cannot read all of Hawser's feed");
        hawser.cluster.up(progress -> {});
        awaitRound(rounds);

        worker.put("trip-in", hawser.sink("trip", "tasks.max=3", "consumer.override.max.poll.records=137"));
        awaitRound(rounds);

        for (KafkaProcess process : List.of(broker.process, worker.process)) {
            process.kill();
            process.start();
            awaitRound(rounds);
        }
    }

    private static void awaitLog(int from, String text) throws Exception {
        eventually(() -> assertTrue(worker.process.log().substring(from).contains(text), text));
    }

    private Void produce() throws Exception {
        List<Future<?>> sent = new ArrayList<>();
        for (int round = 0; !ended; Thread.sleep(100)) {
            for (int key = 0; key < KEYS; key++) {
                sent.add(broker.producer.send(new ProducerRecord<>("trip", "key-" + key, "" + round)));
            }
            rounds = ++round;
        }
        for (Future<?> each : sent) {
            each.get();
        }
        return null;
    }

    private static List<ConsumerRecord<String, String>> awaitRound(int round) throws Exception {
        String value = "" + round;
        return broker.read("trip-out", records -> records.stream().filter(record -> record.value().equals(value))
                .map(ConsumerRecord::key).distinct().count() == KEYS);
    }

    private <T> void assertWhole(List<T> all, Function<T, String> key, Function<T, String> value) {
        Map<String, List<String>> byKey = all.stream().collect(groupingBy(key, mapping(value, toList())));
        assertEquals(KEYS, byKey.size());
        List<String> expected = IntStream.range(0, rounds).mapToObj(String::valueOf).toList();
        byKey.forEach((name, values) -> assertIterableEquals(expected, values, name));
    }
}
