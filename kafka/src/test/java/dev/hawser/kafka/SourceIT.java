package dev.hawser.kafka;

import static dev.hawser.kafka.Await.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.runtime.WorkerSourceTaskContext;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.junit.jupiter.api.Test;

class SourceIT extends Rig {
    @Test
    void aRecordHasAllOfItsEvent() throws Exception {
        hawser.createTenant("whole", 1);
        hawser.append("whole", "other", "Paid", "0");
        hawser.append("whole", "Zoë", "Viewed", "1");
        hawser.client.append("whole", "Zoë", List.of(Event.json("pay-1", "Paid", "1.10").withMetadata("{\"a\": 1}")));
        worker.put("whole", hawser.source("whole", "hawser.stream=Zoë", "hawser.types=Paid, Refunded",
                "hawser.topic=whole-{type}",
                "hawser.profile.file", "hawser.profile.text=" + Files.readString(Path.of(hawser.profile("whole")))));

        ConsumerRecord<String, String> record = broker.read("whole-Paid", 1).getFirst();
        assertEquals(List.of("Zoë", "1.10"), List.of(record.key(), record.value()));
        assertEquals(
                Map.of("hawser.tenant", "whole", "hawser.stream", "Zoë", "hawser.version", "2", "hawser.id", "pay-1",
                        "hawser.type", "Paid", "hawser.format", "json", "hawser.metadata", "{\"a\": 1}",
                        "hawser.time", Instant.ofEpochMilli(hawser.events("whole").get(2).timeMillis()).toString()),
                headers(record));
    }

    @Test
    void aRecordIsAsOldAsItsCopyWheneverItsEventOccurred() throws Exception {
        hawser.createTenant("dated", 1);
        List<Instant> times = Stream
                .of(Instant.now().minus(Duration.ofDays(30)), Instant.now().plus(Duration.ofDays(1)),
                        Instant.EPOCH.minusSeconds(1))
                .map(time -> time.truncatedTo(ChronoUnit.MILLIS)).toList();
        hawser.client.append("dated", "s",
                times.stream().map(time -> Event.json("at-" + time, "Paid", "1").withOccurredAt(time)).toList());
        long beforeCopy = System.currentTimeMillis();
        worker.put("dated", hawser.source("dated"));

        List<ConsumerRecord<String, String>> records = broker.read("dated-out", times.size());
        assertEquals(times,
                records.stream().map(record -> Instant.parse(headers(record).get("hawser.occurred_at"))).toList());
        long afterCopy = System.currentTimeMillis();
        for (ConsumerRecord<String, String> record : records) {
            assertTrue(record.timestamp() >= beforeCopy && record.timestamp() <= afterCopy, record.toString());
        }
    }

    private static Map<String, String> headers(ConsumerRecord<String, String> record) {
        return Stream.of(record.headers().toArray())
                .collect(Collectors.toMap(Header::key, header -> new String(header.value(), UTF_8)));
    }

    @Test
    void allTenantsAreFollowedFromAGivenCursor() throws Exception {
        hawser.createTenant("north", 1);
        hawser.append("north", "a", "Paid", "1");
        hawser.admin("credential", "create", "--all-tenants", "--read", "--out", hawser.profile("all"));
        worker.put("all",
                hawser.source("all", "hawser.tenant", "hawser.all.tenants=true", "hawser.topic={tenant}.Paid",
                        "hawser.start.cursor=" + Feeds.of(hawser.client).end(FeedScope.ofAllTenants())));
        hawser.append("north", "a", "Paid", "2");
        hawser.createTenant("south", 1);
        hawser.append("south", "a", "Paid", "3");
        assertValues("north.Paid", "2");
        assertValues("south.Paid", "3");
    }

    @Test
    void aRecoveryStopsATaskThatLostItsOffsetButNotOneThatAcceptsLoss() throws Throwable {
        try (Hawser own = Hawser.ofThreeNodes(dir.resolve("recovered"), 1)) {
            own.createTenant("lossy", 1);
            worker.put("lossy", own.source("lossy", "hawser.accept.loss=true"));
            worker.put("crashed", own.source("lossy", "hawser.topic=crashed-out"));
            own.append("lossy", "a", "Paid", "1");
            assertValues("lossy-out", "1");
            own.loseAfter(() -> {
                own.append("lossy", "a", "Paid", "2");
                assertValues("lossy-out", "1", "2");
                assertValues("crashed-out", "1", "2");
                // As if a worker without transactions had died before it flushed its offsets.
                worker.stop("crashed");
                worker.call("DELETE", "/connectors/crashed/offsets", null);
            });
            own.append("lossy", "a", "Paid", "3");
            assertEquals("3", broker.read("lossy-out", 3).getLast().value());

            worker.resume("crashed");
            worker.awaitFailure("crashed", "set hawser.accept.loss to true");
            assertValues("crashed-out", "1", "2");
            worker.put("crashed", own.source("lossy", "hawser.topic=crashed-out", "hawser.accept.loss=true"));
            assertValues("crashed-out", "1", "2", "1", "3");
            worker.stop("crashed");
            worker.put("crashed", own.source("lossy", "hawser.topic=crashed-out"));
            worker.resume("crashed");
            own.append("lossy", "a", "Paid", "4");
            assertValues("crashed-out", "1", "2", "1", "3", "4");
        }
    }

    @Test
    void anotherFeedsOffsetIsRefusedUntilItIsReset() throws Exception {
        for (String tenant : List.of("1", "2")) {
            hawser.createTenant(tenant, 1);
            hawser.append(tenant, "a", "Paid", tenant);
        }
        worker.put("turned", hawser.source("1"));
        assertValues("1-out", "1");
        worker.put("turned", hawser.source("2"));
        worker.awaitFailure("turned", "reset this connector's offsets");
        worker.stop("turned");
        worker.call("DELETE", "/connectors/turned/offsets", null);
        worker.resume("turned");
        assertValues("2-out", "2");
    }

    @Test
    void anEventThatKafkaRefusesIsNotSkipped() throws Exception {
        hawser.createTenant("large", 1);
        String large = "x".repeat(Limits.APPEND_BYTES);
        hawser.append("large", "a", "Paid", "1");
        hawser.client.append("large", "a", List.of(Event.binary("large", "Scanned", large.getBytes(UTF_8))));
        hawser.append("large", "a", "Paid", "33");
        broker.admin
                .createTopics(List
                        .of(new NewTopic("large-out", 1, (short) 1).configs(Map.of("max.message.bytes", "1000000"))))
                .all().get();
        try (ConnectWorker plain = new ConnectWorker(dir.resolve("plain"), broker, QUICK_JVM, false)) {
            plain.put("large", hawser.source("large"));
            plain.awaitFailure("large", "max.request.size");
            hawser.append("large", "a", "Paid", "3");
            plain.put("large", hawser.source("large", "producer.override.max.request.size=1100000"));
            eventually(() -> plain.awaitFailure("large", "the server will accept"));
            setLimit("large-out", 1_100_000);
            plain.call("POST", "/connectors/large/tasks/0/restart", null);
            // This worker promises only at least once.
            assertEquals(List.of(1, large.length(), 2), broker
                    .read("large-out", records -> !records.isEmpty() && records.getLast().value().equals("3")).stream()
                    .map(record -> record.value().length()).distinct().toList());

            assertOrderOutlastsALowerLimit(plain);
        }
    }

    /** The refused record is no larger than one that the topic has taken. */
    private static void assertOrderOutlastsALowerLimit(ConnectWorker plain) throws Exception {
        hawser.createTenant("lowered", 1);
        broker.createTopic("lowered-out", 1);
        plain.put("lowered", hawser.source("lowered"));
        hawser.client.append("lowered", "a", List.of(Event.binary("1", "Scanned", new byte[60_000])));
        broker.read("lowered-out", 1);
        setLimit("lowered-out", 10_000);
        hawser.client.append("lowered", "a",
                List.of(Event.binary("2", "Scanned", new byte[50_000]), Event.json("3", "Paid", "3")));
        plain.awaitFailure("lowered", "the server will accept");
        setLimit("lowered-out", 100_000);
        plain.call("POST", "/connectors/lowered/tasks/0/restart", null);
        Function<List<ConsumerRecord<String, String>>, List<String>> ids = records -> records.stream()
                .map(record -> headers(record).get("hawser.id")).distinct().toList();
        assertEquals(List.of("1", "2", "3"),
                ids.apply(broker.read("lowered-out", records -> ids.apply(records).size() == 3)));
    }

    private static void setLimit(String topic, int bytes) throws Exception {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        broker.admin.incrementalAlterConfigs(Map.of(resource,
                List.of(new AlterConfigOp(new ConfigEntry("max.message.bytes", "" + bytes), AlterConfigOp.OpType.SET))))
                .all().get();
        eventually(() -> assertEquals("" + bytes,
                broker.admin.describeConfigs(List.of(resource)).all().get().get(resource).get("max.message.bytes")
                        .value()));
    }

    @Test
    void aFirstEventThatIsFilteredOutHoldsNothingUp() throws Exception {
        hawser.createTenant("sifted", 1);
        hawser.client.append("sifted", "a", List.of(Event.json("noted", "Paid", "1").withMetadata("{\"a\": 1}")));
        hawser.append("sifted", "a", "Paid", "2");
        worker.put("sifted", hawser.source("sifted", "transforms=drop", "transforms.drop.predicate=noted",
                "transforms.drop.type=org.apache.kafka.connect.transforms.Filter", "predicates=noted",
                "predicates.noted.name=hawser.metadata",
                "predicates.noted.type=org.apache.kafka.connect.transforms.predicates.HasHeaderKey"));
        assertValues("sifted-out", "2");
    }

    @Test
    void aRestoreThatLostCopiedEventsStopsTheTaskUntilThatIsAccepted() throws Exception {
        String vault = dir.resolve("vault").toString();
        String admin;
        try (Hawser live = new Hawser(dir.resolve("live"), "cluster", "up", "--nodes", "1", "--shards", "1",
                "--archive", vault)) {
            admin = live.cluster.adminProfile().toString();
            live.createTenant("cut", 1);
            live.append("cut", "a", "Paid", "1");
            worker.put("cut", live.source("cut"));
            assertValues("cut-out", "1");
            assertAPauseKeepsNoErasedEvent(live);
            live.admin("archive", "flush");
            assertEquals(0, new ProcessBuilder("cp", "-a", vault, vault + "-kept").start().waitFor());
            live.append("cut", "a", "Paid", "2");
            assertValues("cut-out", "1", "2");
        }
        try (Hawser restored = new Hawser(dir.resolve("restored"), "cluster", "restore", "--archive", vault + "-kept",
                "--accept-loss", "--profile", admin)) {
            restored.append("cut", "a", "Paid", "3");
            restored.admin("credential", "create", "cut", "--out", restored.profile("cut"));
            worker.put("cut", restored.source("cut"));
            worker.awaitFailure("cut", "set hawser.accept.loss to true");
            worker.put("cut", restored.source("cut", "hawser.accept.loss=true"));
            assertValues("cut-out", "1", "2", "3");
            assertTrue(worker.process.log().contains("Going on from where a restore cut"));
        }
    }

    private static void assertAPauseKeepsNoErasedEvent(Hawser live) throws Exception {
        live.createTenant("paused", 1);
        worker.put("paused", live.source("paused"));
        live.append("paused", "a", "Paid", "1");
        assertValues("paused-out", "1");
        worker.call("PUT", "/connectors/paused/pause", null);
        eventually(() -> assertEquals("PAUSED", worker.status("paused").at("/tasks/0/state").asText()));
        live.append("paused", "left", "Paid", "2");
        live.append("paused", "a", "Paid", "3");
        // For longer than a fetched page may be kept.
        Thread.sleep(5100);
        live.admin("stream", "erase", "paused", "left", "--yes");
        worker.resume("paused");
        assertValues("paused-out", "1", "3");
        worker.stop("paused");
    }

    /** This test stands in for a worker without transactions, whose producer is slow to answer. */
    @Test
    void aTaskBelievesInNoTransactionsUntilItSeesThemAndGoesOnFromItsLastRecord() throws Exception {
        hawser.createTenant("alone", 1);
        Stream.of("1", "2", "3").forEach(data -> hawser.append("alone", "a", "Type" + data, data));
        HawserSourceTask task = new HawserSourceTask();
        task.initialize(new WorkerSourceTaskContext(new OffsetStorageReader() {
            @Override
            public <T> Map<String, Object> offset(Map<String, T> partition) {
                return null;
            }

            @Override
            public <T> Map<Map<String, T>, Map<String, Object>> offsets(Collection<Map<String, T>> partitions) {
                return Map.of();
            }
        }, null, null, null, null));
        task.start(hawser.source("alone", "exactly.once.support=required", "hawser.topic=alone-{type}"));
        try {
            SourceRecord first = awaitOnly(task, "1");
            Thread.sleep(5100);
            task.commitRecord(first, null);
            SourceRecord second = awaitOnly(task, "2");
            CompletableFuture.runAsync(() -> task.commitRecord(second, null)).join();
            assertTrue(assertThrows(ConnectException.class, task::poll).getMessage().contains("without transactions"));
        } finally {
            task.stop();
        }
    }

    private static SourceRecord awaitOnly(HawserSourceTask task, String value) throws Exception {
        List<SourceRecord> records = new ArrayList<>();
        eventually(() -> assertTrue(records.addAll(task.poll())));
        assertEquals(List.of(value),
                records.stream().map(record -> new String((byte[]) record.value(), UTF_8)).toList());
        return records.getFirst();
    }

    private static void assertValues(String topic, String... values) throws Exception {
        assertEquals(List.of(values), broker.read(topic, values.length).stream().map(ConsumerRecord::value).toList());
    }
}
