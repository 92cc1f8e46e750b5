package dev.hawser.kafka;

import static dev.hawser.kafka.Await.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.client.ReadOptions;
import dev.hawser.testkit.KnownBug;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How the sink tells topics of one name apart. */
class RemadeTopicsIT extends SinkRig {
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

    /** A recovery has kept a later topic's event, and lost the first one's claim on another shard. No task has run since with the old offsets. */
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

    /** An earlier release stored the first topic's record, and this one gets none of that topic. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTopicClaimsItsNameBeforeItsFirstRecord(boolean tenantIsNamed) throws Throwable {
        sendRequests("same");
        runSink(1);
        Event old = hawser.events(name).getFirst().event();
        String idle = name + "-idle";
        hawser.createTenant(idle, 1);
        hawser.client.append(idle, "a", List.of(old));
        String[] upgraded = {"hawser.tenant=" + (tenantIsNamed ? idle : "{topic}-idle"),
                "hawser.profile.file=" + hawser.profile(idle)};
        runSink(1, upgraded);
        if (tenantIsNamed) {
            eventually(() -> assertEquals(1,
                    hawser.client.read(idle, Limits.CLAIMS, ReadOptions.forward()).events().size()));
        }

        resetOffsets();
        broker.admin.deleteTopics(List.of(name)).all().get();
        broker.createTopic(name, 1);
        sendRequests("same");
        runSink(1, upgraded);
        Executable storedBoth = () -> assertEquals(List.of("100", "100"), hawser.data(idle));
        if (tenantIsNamed) {
            storedBoth.execute();
        } else {
            KnownBug.shows("expected: <[100, 100]> but was: <[100]>", storedBoth);
        }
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

    private void sendRequests(String... requests) throws Exception {
        try (KafkaProducer<String, String> producer = broker.newProducer()) {
            for (String request : requests) {
                ProducerRecord<String, String> record = new ProducerRecord<>(name, 0, time, "a", "100");
                record.headers().add("request", request.getBytes(UTF_8));
                producer.send(record).get();
            }
        }
    }
}
