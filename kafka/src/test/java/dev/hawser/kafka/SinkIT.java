package dev.hawser.kafka;

import static dev.hawser.kafka.Await.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.StoredEvent;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.MemberDescription;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.GroupState;
import org.junit.jupiter.api.Test;

class SinkIT extends SinkRig {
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

        broker.send(name, "a", """
                {"schema": null, "payload": 18446744073709551615}""");
        worker.awaitFailure(name, "set value.converter to ByteArrayConverter");
        assertEquals(2, hawser.data(name).size());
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

    /** The topic is not the first of its name. The restore loses that one's claim, and one event is as if another shard had kept it. */
    @Test
    void aRestoreStopsTheSinkUntilItsOffsetsHaveGoneBack() throws Exception {
        String vault = dir.resolve("sink-vault").toString();
        String admin;
        Event kept;
        try (Hawser live = new Hawser(dir.resolve("sink-live"), "cluster", "up", "--nodes", "1", "--shards", "1",
                "--archive", vault)) {
            admin = live.cluster.adminProfile().toString();
            live.createTenant(name, 1);
            live.admin("archive", "flush");
            assertEquals(0, new ProcessBuilder("cp", "-a", vault, vault + "-kept").start().waitFor());
            live.client.append(name, Limits.CLAIMS, List.of(Event.binary(
                    name + "@" + broker.admin.describeCluster().clusterId().get(), Limits.CLAIM_TYPE, new byte[1])));
            broker.send(name, "a", "1");
            broker.send(name, "kept", "0");
            worker.put(name, live.sink(name));
            eventually(() -> assertEquals(2, broker.committedBy(name)));
            kept = live.events(name).stream().filter(stored -> stored.stream().equals("kept")).findFirst().orElseThrow()
                    .event();
        }
        broker.send(name, "a", "2");
        try (Hawser restored = new Hawser(dir.resolve("sink-restored"), "cluster", "restore", "--archive",
                vault + "-kept",
                "--accept-loss", "--profile", admin)) {
            restored.admin("credential", "create", name, "--out", restored.profile(name));
            restored.client.append(name, "kept", List.of(kept));
            worker.put(name, restored.sink(name));
            String history = worker.awaitFailure(name, "lost_in_restore")
                    .replaceFirst("(?s).*hawser.history to (\\w+).*", "$1");
            assertEquals(List.of("0"), restored.data(name));

            resetOffsets();
            worker.put(name, restored.sink(name, "hawser.history=" + history));
            worker.resume(name);
            eventually(() -> assertEquals(3, broker.committedBy(name)));
            assertEquals(List.of("0", "1", "2"), restored.data(name));
        }
    }

    private static String[] renamed(String... more) {
        return joined(more, "transforms=route", "transforms.route.regex=.+", "transforms.route.replacement=Renamed",
                "transforms.route.type=org.apache.kafka.connect.transforms.RegexRouter");
    }
}
