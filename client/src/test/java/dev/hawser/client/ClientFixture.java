package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;

/** Four mock nodes, of which 1 to 3 hold the shard and 1 leads, and a client whose seed is node 2. */
@Timeout(60)
abstract class ClientFixture {
    static final ClientOptions PATIENT = ClientOptions.defaults().withTimeout(Duration.ofSeconds(40));

    MockCluster cluster;
    HawserClient client;

    @BeforeEach
    void start() throws IOException {
        cluster = new MockCluster(4);
        client = HawserClient.connect(cluster.profile(2), PATIENT);
    }

    @AfterEach
    void stop() {
        client.close();
        cluster.close();
    }

    static List<Event> event(String id) {
        return List.of(Event.json(id, "Test", "{}"));
    }

    /** Opens the connections first, so that the short deadline is spent on the case under test. */
    HawserClient hurried() {
        IntStream.rangeClosed(1, 3).forEach(node -> client.atNode(node).locate("t"));
        return client.withTimeout(Duration.ofSeconds(1));
    }

    void onAppend(MockCluster.Script script) {
        cluster.script = (node, request) -> request instanceof Request.Append ? script.answer(node, request) : null;
    }

    static Reply refusal(ErrorCode code) {
        return Reply.Failure.of(code, "scripted " + code.code());
    }

    static HawserException assertFails(ErrorCode code, Executable action) {
        HawserException failure = assertThrows(HawserException.class, action);
        assertEquals(code, failure.code(), failure.getMessage());
        return failure;
    }

    static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(5);
        }
    }
}
