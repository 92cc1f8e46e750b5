package dev.hawser.kafka;

import static dev.hawser.kafka.Await.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.StoredEvent;
import dev.hawser.testkit.KnownBug;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.MemberDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SinkIT extends Rig {
    private final long time = System.currentTimeMillis();
    /** Of the test's tenant, topic and connector. */
    private String name;

    @BeforeEach
    void create(TestInfo test) throws Exception {
        name = test.getTestMethod().orElseThrow().getName()
                + (test.getDisplayName().startsWith("[") ? test.getDisplayName().substring(1, 2) : "");
        hawser.createTenant(name, 1);
        broker.createTopic(name, 1);
    }

    @Test
    void keysHeadersTimesAndTombstonesAreKept() throws Exception {
        ProducerRecord<String, String> paid = new ProducerRecord<>(name, 0, time, "Zoë", "{\"cents\":  1.10}");
        paid.headers().add("code", "007".getBytes(UTF_8)).add("code", new byte[]{-1, 0}).add("none", null);
        broker.producer.send(paid).get();
        broker.producer.send(new ProducerRecord<>(name, 0, time, "Zoë", (String) null)).get();
        runSink(2, renamed("hawser.stream=account-{key}"));

        String start = "{\"kafka\":{\"topic\":\"" + name + "\",\"partition\":0,\"offset\":";
        String middle = ",\"timestamp\":" + time + ",\"key\":\"Zoë\",";
        assertEquals(List.of(
                Event.json(name + ":0:0:" + time, "Renamed", paid.value()).withOccurredAt(Instant.ofEpochMilli(time))
                        .withMetadata(start + 0 + middle + """
                                "headers":[{"name":"code","value":"007"},{"name":"code","value_base64":"/wA="},\
                                {"name":"none","value":null}]}}"""),
                Event.json(name + ":0:1:" + time, "Renamed", "null").withOccurredAt(Instant.ofEpochMilli(time))
                        .withMetadata(start + 1 + middle + "\"tombstone\":true}}")),
                hawser.events(name).stream().map(StoredEvent::event).toList());
        assertEquals("account-Zoë", hawser.events(name).getFirst().stream());
    }

    @Test
    void aConvertersStructuresBecomeJson() throws Exception {
        broker.send(name, "a", """
                {"schema": {"type": "struct", "fields": [{"field": "cents", "type": "int64"},
                  {"field": "note", "type": "string", "optional": true, "default": "none"}]},
                 "payload": {"cents": 9007199254740993, "note": null}}""");
        broker.send(name, "a", """
                {"schema": {"type": "string"}, "payload": "123"}""");
        runSink(2, "value.converter=org.apache.kafka.connect.json.JsonConverter",
                "value.converter.replace.null.with.default=false");
        assertEquals(List.of("{\"cents\":9007199254740993,\"note\":null}", "\"123\""), hawser.data(name));
    }

    @Test
    void theLongestTopicNameAndBinaryDataAreStored() throws Exception {
        String topic = "t".repeat(249);
        broker.createTopic(topic, 1);
        broker.send(topic, null, "not JSON");
        runSink(1, "topics=" + topic, "hawser.format=binary", "hawser.stream={topic}-{partition}");
        assertEquals(List.of("not JSON"), hawser.data(name));
        assertFalse(hawser.events(name).getFirst().event().json());
    }

    @Test
    void aRedeliveryThatInterleavesPartitionsOtherwiseWritesOnlyWhatIsNew() throws Exception {
        broker.createTopic("wide", 3);
        for (int pass = 1; pass <= 2; pass++) {
            for (int i = (pass - 1) * 600; i < pass * 600; i++) {
                broker.producer.send(new ProducerRecord<>("wide", i % 3, "one-stream", "" + i));
            }
            broker.producer.flush();
            runSink(pass * 600L, "topics=wide", "consumer.override.max.poll.records=" + (pass == 1 ? 70 : 500));
            resetOffsets();
        }
        List<Integer> stored = hawser.data(name).stream().map(Integer::valueOf).toList();
        for (int partition : List.of(0, 1, 2)) {
            assertIterableEquals(IntStream.range(0, 1200).filter(i -> i % 3 == partition).boxed().toList(),
                    stored.stream().filter(i -> i % 3 == partition).toList());
        }
    }

    @Test
    void aTopicThatIsMadeAgainIsNoRedelivery() throws Exception {
        broker.producer.send(new ProducerRecord<>(name, 0, time, "a", "100")).get();
        runSink(1);
        resetOffsets();
        broker.admin.deleteTopics(List.of(name)).all().get();
        broker.createTopic(name, 1);
        try (KafkaProducer<String, String> producer = broker.newProducer()) {
            assertEquals(0, producer.send(new ProducerRecord<>(name, 0, time + 1, "a", "100")).get().offset());
        }
        runSink(1);
        assertEquals(List.of("100", "100"), hawser.data(name));
    }

    @Test
    void aRecordOfARemadeTopicIsNotTakenForAnotherOfTheSameTime() throws Exception {
        sendRequests("first", "same");
        runSink(2);
        resetOffsets();
        broker.admin.deleteTopics(List.of(name)).all().get();
        broker.createTopic(name, 1);
        sendRequests("second", "same");
        runSink(2);
        assertEquals(4, hawser.data(name).size());
    }

    /** The committed verdict is turned around, to show which one the next task goes by. */
    @Test
    void aTaskMakesNoClaimWhoseVerdictIsCommitted() throws Exception {
        sendRequests("first");
        runSink(1);
        worker.stop(name);
        TopicPartition partition = new TopicPartition(name, 0);
        String note = broker.admin.listConsumerGroupOffsets("connect-" + name).partitionsToOffsetAndMetadata().get()
                .get(partition).metadata();
        eventually(() -> assertDoesNotThrow(() -> broker.admin.alterConsumerGroupOffsets("connect-" + name,
                Map.of(partition, new OffsetAndMetadata(1, note.replace(" first:", " later:")))).all().get()));
        sendRequests("second");
        runSink(2);
        assertTrue(hawser.events(name).getLast().event().id().startsWith(name + "#"));
    }

    /** The tenant is as a recovery leaves it that has kept a later topic's event, and lost the first one's claim on another shard. */
    @Test
    void aReplayAfterALostClaimStoresALaterTopicTwice() throws Exception {
        sendRequests("first");
        String id = name + "#" + broker.admin.describeTopics(List.of(name)).allTopicNames().get().get(name).topicId()
                + ":0:0:" + time;
        hawser.client.append(name, "a",
                List.of(Event.json(id, name, "100").withOccurredAt(Instant.ofEpochMilli(time))));
        worker.put(name, hawser.sink(name));
        eventually(() -> assertTrue(
                broker.committedBy(name) == 1 || worker.status(name).at("/tasks/0/state").asText().equals("FAILED")));
        List<String> stored = hawser.data(name);
        KnownBug.shows("expected: <[100]> but was: <[100, 100]>", () -> assertEquals(List.of("100"), stored));
    }

    /** An earlier release may have stored both clusters' records with plain ids. */
    @Test
    void aClaimFromAnotherKafkaClusterChangesNoId() throws Exception {
        hawser.client.append(name, Limits.CLAIMS, Stream.of(name, name + "@another")
                .map(id -> Event.binary(id, Limits.CLAIM_TYPE, "its topic".getBytes(UTF_8))).toList());
        sendRequests("first");
        runSink(1);
        assertEquals(name + ":0:0:" + time, hawser.events(name).getFirst().event().id());
    }

    /** The event is as an earlier release stored it, with no claim. */
    @Test
    void aTopicThatWasMadeAgainBeforeAnyClaimNeedsAGeneration() throws Exception {
        hawser.client.append(name, "a", List.of(Event.json(name + ":0:0:" + time, name, "100")));
        sendRequests("second");
        worker.put(name, hawser.sink(name));
        worker.awaitFailure(name, "hawser.topic.generations");
        assertEquals(0, broker.committedBy(name));

        runSink(1, "hawser.topic.generations=" + name + ":2");
        assertEquals(2, hawser.data(name).size());
    }

    @Test
    void aRecordOfARemadeTopicThatIsTheSameInEveryByteIsNewToo() throws Exception {
        sendRequests("same");
        runSink(1);
        resetOffsets();
        broker.admin.deleteTopics(List.of(name)).all().get();
        broker.createTopic(name, 1);
        sendRequests("same");
        runSink(1);
        assertEquals(List.of("100", "100"), hawser.data(name));

        resetOffsets();
        runSink(1);
        assertEquals(List.of("100", "100"), hawser.data(name), "the second topic's redelivery");
    }

    /** The new topic is already longer than the old offset when the task goes on. */
    @ParameterizedTest
    @ValueSource(strings = {"classic", "consumer"})
    void aTopicThatIsMadeAgainUnderARunningTaskIsReadFromItsStart(String protocol) throws Throwable {
        sendRequests("same");
        runSink(1, "consumer.override.group.protocol=" + protocol, "consumer.override.session.timeout.ms",
                "consumer.override.heartbeat.interval.ms");
        worker.process.whileStopped(() -> {
            broker.admin.deleteTopics(List.of(name)).all().get();
            broker.createTopic(name, 1);
            sendRequests("same", "last");
        });
        eventually(() -> assertTrue(hawser.events(name).getLast().event().metadataText().contains("last")));
        assertEquals(3, hawser.data(name).size());
    }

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

    private void sendRequests(String... requests) throws Exception {
        try (KafkaProducer<String, String> producer = broker.newProducer()) {
            for (String request : requests) {
                ProducerRecord<String, String> record = new ProducerRecord<>(name, 0, time, "a", "100");
                record.headers().add("request", request.getBytes(UTF_8));
                producer.send(record).get();
            }
        }
    }

    @Test
    void renamedRecordsKeepTheirOrderThroughRebalancesWhileHawserTakesNone() throws Exception {
        broker.send(name, "a", "0");
        runSink(1, renamed("tasks.max=2", "consumer.override.max.poll.records=50"));
        eventually(() -> assertEquals(2, members().size()));
        hawser.admin("tenant", "quota", name, "1");
        int logged = worker.process.log().length();
        List<String> values = IntStream.range(0, 12_000).mapToObj(String::valueOf).toList();
        values.stream().skip(1).forEach(value -> broker.producer.send(new ProducerRecord<>(name, "a", value)));
        eventually(() -> assertTrue(worker.process.log().substring(logged).contains("Hawser takes no writes")));
        for (int i = 0; i < 3; i++) {
            Set<String> before = members();
            worker.call("POST", "/connectors/" + name + "/tasks/1/restart", null);
            eventually(() -> {
                Set<String> now = members();
                assertTrue(now.size() == 2 && !now.equals(before));
            });
            assertTrue(broker.committedBy(name) <= hawser.data(name).size());
        }
        hawser.admin("tenant", "quota", name, "0");
        eventually(() -> assertEquals(values.size(), broker.committedBy(name)));
        assertIterableEquals(values, hawser.data(name));
    }

    /** None during a rebalance. */
    private Set<String> members() throws Exception {
        ConsumerGroupDescription group = broker.admin.describeConsumerGroups(List.of("connect-" + name)).all().get()
                .get("connect-" + name);
        return group.groupState() == GroupState.STABLE
                ? group.members().stream().map(MemberDescription::consumerId).collect(Collectors.toSet())
                : Set.of();
    }

    @Test
    void aSinkThatAQuotaHoldsBackStopsWhenItIsTold() throws Exception {
        hawser.admin("tenant", "quota", name, "5000");
        for (int i = 0; i < 1000; i++) {
            broker.producer.send(new ProducerRecord<>(name, "meter-" + i, "1".repeat(2000)));
        }
        broker.producer.flush();
        worker.put(name, hawser.sink(name));
        eventually(() -> assertFalse(hawser.data(name).isEmpty()));
        worker.stop(name);
        assertFalse(worker.process.log().contains("Graceful stop of task " + name));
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
    void aRestoreStopsTheSinkUntilItsOffsetsHaveGoneBack() throws Exception {
        String vault = dir.resolve("sink-vault").toString();
        String admin;
        try (Hawser live = new Hawser(dir.resolve("sink-live"), "cluster", "up", "--nodes", "1", "--shards", "1",
                "--archive", vault)) {
            admin = live.cluster.adminProfile().toString();
            live.createTenant(name, 1);
            live.admin("archive", "flush");
            assertEquals(0, new ProcessBuilder("cp", "-a", vault, vault + "-kept").start().waitFor());
            broker.send(name, "a", "1");
            worker.put(name, live.sink(name));
            eventually(() -> assertEquals(1, broker.committedBy(name)));
        }
        broker.send(name, "a", "2");
        try (Hawser restored = new Hawser(dir.resolve("sink-restored"), "cluster", "restore", "--archive",
                vault + "-kept",
                "--accept-loss", "--profile", admin)) {
            restored.admin("credential", "create", name, "--out", restored.profile(name));
            worker.put(name, restored.sink(name));
            String history = worker.awaitFailure(name, "lost_in_restore")
                    .replaceFirst("(?s).*hawser.history to (\\w+).*", "$1");
            assertEquals(List.of(), restored.data(name));

            resetOffsets();
            worker.put(name, restored.sink(name, "hawser.history=" + history));
            worker.resume(name);
            eventually(() -> assertEquals(List.of("1", "2"), restored.data(name)));
        }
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

    private void runSink(long records, String... changes) throws Exception {
        worker.put(name, hawser.sink(name, changes));
        worker.resume(name);
        eventually(() -> assertEquals(records, broker.committedBy(name), worker.status(name).toString()));
    }

    private void resetOffsets() throws Exception {
        worker.stop(name);
        worker.call("DELETE", "/connectors/" + name + "/offsets", null);
    }

    /** A letter that Kafka takes before its report has returned is sent twice, which the linger rules out. */
    private String[] withDeadLetters(String... more) {
        return joined(more, "errors.tolerance=all", "producer.override.linger.ms=500",
                "errors.deadletterqueue.topic.name=" + name + "-dead",
                "errors.deadletterqueue.topic.replication.factor=1",
                "errors.deadletterqueue.context.headers.enable=true",
                "producer.override.max.request.size=4000000");
    }

    private static String[] renamed(String... more) {
        return joined(more, "transforms=route", "transforms.route.regex=.+", "transforms.route.replacement=Renamed",
                "transforms.route.type=org.apache.kafka.connect.transforms.RegexRouter");
    }

    private static String[] joined(String[] overrides, String... changes) {
        return Stream.concat(Stream.of(changes), Stream.of(overrides)).toArray(String[]::new);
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
