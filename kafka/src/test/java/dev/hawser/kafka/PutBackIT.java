package dev.hawser.kafka;

import static dev.hawser.kafka.Await.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.testkit.KnownBug;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

/** What the connectors do between a put-back and its command. Each has a tenant and a topic of its name. */
class PutBackIT extends Rig {
    private static final String RUNNING = "running-sink";
    private static final String LATE = "late-sink";
    private static final String SOURCE = "late-source";

    @Test
    void sinksWriteNoMoreAndASourceIsToldByTheRecovery() throws Throwable {
        try (Hawser own = new Hawser(dir.resolve("put-back"), "cluster", "up", "--nodes", "1", "--shards", "1")) {
            List.of(RUNNING, LATE, SOURCE).forEach(name -> own.createTenant(name, 1));
            own.putBackAfter(() -> {
                for (String sink : List.of(RUNNING, LATE)) {
                    broker.createTopic(sink, 1);
                    broker.send(sink, "a", "1");
                    worker.put(sink, own.sink(sink));
                    eventually(() -> assertEquals(1, broker.committedBy(sink)));
                }
                worker.stop(LATE);
                own.append(SOURCE, "a", "Paid", "1");
                worker.put(SOURCE, own.source(SOURCE));
                awaitCopy("1");
                // As if a worker without transactions had died before it flushed its offsets.
                worker.stop(SOURCE);
                worker.call("DELETE", "/connectors/" + SOURCE + "/offsets", null);
            });
            broker.send(RUNNING, "a", "2");
            eventually(() -> assertTrue(hasWaited(RUNNING)));
            broker.send(LATE, "a", "2");
            worker.resume(LATE);
            worker.resume(SOURCE);
            own.append(SOURCE, "a", "Paid", "2");
            KnownBug.shows("the source copies past the loss", () -> {
                eventually(() -> assertTrue(hasFailed(SOURCE) || copies().size() > 1));
                assertEquals(List.of("1"), copies(), "the source copies past the loss");
            });
            eventually(() -> assertTrue(hasWaited(LATE) || broker.committedBy(LATE) > 1));
            assertEquals(List.of(), own.data(LATE));

            own.admin("node", "vouch", "--accept-loss", "--put-back");
            for (String sink : List.of(RUNNING, LATE)) {
                String history = worker.awaitFailure(sink, "lost_in_restore")
                        .replaceFirst("(?s).*hawser.history to (\\w+).*", "$1");
                assertEquals(List.of(), own.data(sink));
                worker.stop(sink);
                worker.call("DELETE", "/connectors/" + sink + "/offsets", null);
                worker.put(sink, own.sink(sink, "hawser.history=" + history));
                worker.resume(sink);
                eventually(() -> assertEquals(List.of("1", "2"), own.data(sink)));
            }
            worker.awaitFailure(SOURCE, "set hawser.accept.loss to true");
        }
    }

    private static boolean hasWaited(String sink) throws Exception {
        return worker.process.log().lines().anyMatch(line -> line.contains(sink) && line.contains("has been put back"));
    }

    private static boolean hasFailed(String connector) throws Exception {
        return worker.status(connector).at("/tasks/0/state").asText().equals("FAILED");
    }

    private static void awaitCopy(String value) throws Exception {
        eventually(() -> assertEquals(List.of(value), copies()));
    }

    private static List<String> copies() throws Exception {
        return broker.read(SOURCE + "-out", 1).stream().map(ConsumerRecord::value).toList();
    }
}
