package dev.hawser.kafka;

import static dev.hawser.kafka.Await.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;

/** Gives each test a tenant, a topic and a sink of its name. */
abstract class SinkRig extends Rig {
    final long time = System.currentTimeMillis();
    /** Of the test's tenant, topic and connector. */
    String name;

    @BeforeEach
    void create(TestInfo test) throws Exception {
        name = test.getTestMethod().orElseThrow().getName()
                + (test.getDisplayName().startsWith("[") ? test.getDisplayName().substring(1, 2) : "");
        hawser.createTenant(name, 1);
        broker.createTopic(name, 1);
    }

    void runSink(long records, String... changes) throws Exception {
        worker.put(name, hawser.sink(name, changes));
        worker.resume(name);
        eventually(() -> assertEquals(records, broker.committedBy(name), worker.status(name).toString()));
    }

    void resetOffsets() throws Exception {
        worker.stop(name);
        worker.call("DELETE", "/connectors/" + name + "/offsets", null);
    }

    static String[] joined(String[] overrides, String... changes) {
        return Stream.concat(Stream.of(changes), Stream.of(overrides)).toArray(String[]::new);
    }
}
