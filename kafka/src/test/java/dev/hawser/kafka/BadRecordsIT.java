package dev.hawser.kafka;

import static dev.hawser.kafka.Await.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** What the sink does with records that cannot be stored. */
class BadRecordsIT extends SinkRig {
    /** The first task ends between the two letters, as if it had crashed. */
    @Test
    void aDeadLetterIsNotStoredWhenItComesAgain() throws Exception {
        hawser.admin("tenant", "freeze", name);
        broker.send(name, "a", "1");
        broker.send(name, "a", "{".repeat(100_000));
        worker.put(name,
                hawser.sink(name, withDeadLetters("hawser.tenant={topic}", "producer.override.buffer.memory=50000")));
        assertFailsBefore(1, "cannot go to the dead letter topic");
        assertEquals("1", broker.read(name + "-dead", 1).getFirst().value());

        hawser.admin("tenant", "unfreeze", name);
        broker.send(name, "a", "2");
        runSink(3, withDeadLetters("hawser.tenant={topic}"));
        assertEquals(List.of("2"), hawser.data(name));
    }

    @Test
    void anErasedStreamMakesBadRecordsButTheDeletedTenantOfAllStopsTheTask() throws Exception {
        try (Hawser own = new Hawser(dir.resolve("erasing"), "cluster", "up", "--nodes", "1", "--shards", "1",
                "--archive", dir.resolve("erasing-vault").toString())) {
            own.createTenant(name, 1);
            own.admin("stream", "erase", name, "left", "--yes");
            broker.send(name, "left", null);
            broker.send(name, "stays", "1");
            worker.put(name, own.sink(name, withDeadLetters()));
            eventually(() -> assertEquals(2, broker.committedBy(name)));
            assertEquals(List.of("1"), own.data(name));
            assertDeadLetters("'left' has been erased");

            own.admin("tenant", "delete", name, "--yes");
            broker.send(name, "stays", "2");
            worker.awaitFailure(name, "the tenant has been deleted");
        }
    }

    @Test
    void aBadRecordThatIsTooLargeForTheDeadLettersStopsTheTask() throws Exception {
        broker.send(name, "a", "1".repeat(1_060_000));
        worker.put(name, hawser.sink(name, withDeadLetters("producer.override.max.request.size")));
        worker.awaitFailure(name, "offset 0 of " + name);
        assertEquals(0, broker.committedBy(name));
        runSink(1, withDeadLetters());
        assertDeadLetters("1048576 bytes");
    }

    @Test
    void aBadRecordThatWasLargerBeforeItsTransformationStopsTheTaskToo() throws Exception {
        ProducerRecord<String, String> scanned = new ProducerRecord<>(name, "a", "{");
        scanned.headers().add("scan", new byte[1_200_000]);
        broker.producer.send(scanned).get();
        worker.put(name, hawser.sink(name, withDeadLetters("producer.override.max.request.size", "transforms=drop",
                "transforms.drop.type=org.apache.kafka.connect.transforms.DropHeaders",
                "transforms.drop.headers=scan", "errors.log.enable=true", "errors.log.include.messages=true")));
        assertFailsBefore(0, "cannot go to the dead letter topic");
    }

    @Test
    void soDoesOneThatTheDeadLettersProducerRefusesForAnotherCause() throws Exception {
        broker.send(name, "a", "{".repeat(100_000));
        worker.put(name, hawser.sink(name, withDeadLetters("producer.override.buffer.memory=50000")));
        assertFailsBefore(0, "cannot go to the dead letter topic");
    }

    @Test
    void keysThatStringConverterHasChangedAreNotMerged() throws Exception {
        broker.send(name, "Müller", "1");
        try (KafkaProducer<byte[], String> latin = new KafkaProducer<>(Map.of("bootstrap.servers", broker.address),
                new ByteArraySerializer(), new StringSerializer())) {
            for (String key : List.of("Müller", "Möller")) {
                latin.send(new ProducerRecord<>(name, key.getBytes(ISO_8859_1), "2")).get();
            }
        }
        worker.put(name, hawser.sink(name, "key.converter=org.apache.kafka.connect.storage.StringConverter"));
        assertFailsBefore(1, "set key.converter to ByteArrayConverter");
        assertEquals(List.of("1"), hawser.data(name));
    }

    private void assertFailsBefore(long offset, String cause) throws Exception {
        eventually(() -> assertTrue(broker.committedBy(name) > offset
                || worker.status(name).at("/tasks/0/state").asText().equals("FAILED")));
        assertTrue(broker.committedBy(name) <= offset, "the record's offset is committed");
        assertTrue(worker.awaitFailure(name, cause).contains("offset " + offset + " of " + name));
    }

    @Test
    void aStoredRecordIsNoDeadLetterBesideARefusedOneOfItsTenant() throws Exception {
        broker.send(name, "a", null);
        broker.send(name, "b", "1");
        runSink(2, "transforms=drop", "transforms.drop.type=org.apache.kafka.connect.transforms.Filter",
                "transforms.drop.predicate=empty",
                "predicates=empty",
                "predicates.empty.type=org.apache.kafka.connect.transforms.predicates.RecordIsTombstone");
        resetOffsets();
        hawser.admin("tenant", "freeze", name);
        runSink(2, withDeadLetters("hawser.tenant={topic}"));
        assertDeadLetters("offset 0 of");
    }

    @Test
    void aCredentialThatOnlyReadsStopsEvenATaskWhoseRecordsChooseTheirTenant() throws Exception {
        hawser.admin("credential", "create", name, "--read", "--out", hawser.profile("reader"));
        broker.send(name, "a", "1");
        worker.put(name, hawser.sink(name,
                withDeadLetters("hawser.tenant={topic}", "hawser.profile.file=" + hawser.profile("reader"))));
        worker.awaitFailure(name, "may not write");
        assertEquals(0, broker.committedBy(name));
    }

    @Test
    void badRecordsGoToTheDeadLetterQueue() throws Exception {
        hawser.client.append(name, "a", List.of(Event.json(name + ":0:1:" + time, name, "0")));
        broker.send(name, "a", "1");
        broker.producer.send(new ProducerRecord<>(name, 0, time, "a", "\"other content\"")).get();
        broker.send(name, "a", "{");
        broker.send(name, "a", "\"" + "x".repeat(1 << 20) + "\"");
        ProducerRecord<String, String> heavy = new ProducerRecord<>(name, "a", "9");
        heavy.headers().add("large", "x".repeat(17_000).getBytes(UTF_8));
        broker.producer.send(heavy).get();
        for (String key : new String[]{null, "", "..", "$hawser/position/x", "k".repeat(257)}) {
            broker.send(name, key, "9");
        }
        broker.send(name, "a", "2");
        runSink(11, withDeadLetters());

        assertEquals(List.of("0", "1", "2"), hawser.data(name));
        assertDeadLetters("other content", "not JSON", "1048576 bytes", "16384 bytes",
                "{key}, and this record has none",
                "is empty", "cannot be '..'", "reserved", "longer than 256");
    }

    /** A report is tried three times at most. */
    @Test
    void withTheProducersOwnLingerNoDeadLetterIsMissing() throws Exception {
        List<String> values = IntStream.range(0, 20).mapToObj(i -> "{" + i).toList();
        for (String value : values) {
            broker.send(name, "a", value);
        }
        runSink(values.size(), withDeadLetters("producer.override.linger.ms"));
        List<String> letters = broker
                .read(name + "-dead",
                        records -> records.stream().anyMatch(record -> record.value().equals(values.getLast())))
                .stream().map(record -> record.value()).toList();
        assertEquals(values, letters.stream().distinct().toList());
        assertTrue(values.stream().allMatch(value -> Collections.frequency(letters, value) <= 3), letters::toString);
    }

    @Test
    void aRecordThatNamesAnUnknownTenantIsBad() throws Exception {
        for (String tenant : List.of("nobody", name, "nobody", name)) {
            ProducerRecord<String, String> record = new ProducerRecord<>(name, "a", "1");
            record.headers().add("tenant", tenant.getBytes(UTF_8));
            broker.producer.send(record).get();
        }
        runSink(4, withDeadLetters("hawser.tenant={header.tenant}"));
        assertEquals(List.of("1", "1"), hawser.data(name));
        assertDeadLetters("offset 0 of", "offset 2 of");
    }

    @Test
    void aWrongCredentialStopsEvenATolerantTask() throws Exception {
        broker.send(name, "a", "1");
        worker.put(name, hawser.sink(name, withDeadLetters("hawser.tenant=nobody")));
        worker.awaitFailure(name, "forbidden in the tenant 'nobody'");
        assertEquals(0, broker.committedBy(name));
    }

    @Test
    void aBadRecordStopsTheTaskUntilItIsTolerated() throws Exception {
        for (String value : List.of("1", "{", "2")) {
            broker.send(name, "a", value);
        }
        worker.put(name, hawser.sink(name));
        worker.awaitFailure(name, "offset 1 of " + name + "-0: the value is not JSON");
        assertEquals(List.of("1"), hawser.data(name));
        assertTrue(broker.committedBy(name) <= 1);

        runSink(3, "errors.tolerance=all");
        assertEquals(List.of("1", "2"), hawser.data(name));
        assertTrue(worker.process.log().contains("is all. Hawser cannot store the record at offset 1 of " + name));
    }

    /** A letter that Kafka takes before its report has returned is sent twice, which the linger rules out. */
    private String[] withDeadLetters(String... more) {
        return joined(more, "errors.tolerance=all", "producer.override.linger.ms=500",
                "errors.deadletterqueue.topic.name=" + name + "-dead",
                "errors.deadletterqueue.topic.replication.factor=1",
                "errors.deadletterqueue.context.headers.enable=true",
                "producer.override.max.request.size=4000000");
    }

    private void assertDeadLetters(String... causes) throws Exception {
        List<String> messages = broker.read(name + "-dead", causes.length).stream().map(
                record -> new String(record.headers().lastHeader("__connect.errors.exception.message").value(), UTF_8))
                .toList();
        assertEquals(causes.length, messages.size());
        for (String cause : causes) {
            assertEquals(1, messages.stream().filter(message -> message.contains(cause)).count(),
                    cause + " in " + messages);
        }
    }
}
