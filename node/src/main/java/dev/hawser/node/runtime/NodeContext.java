package dev.hawser.node.runtime;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.HawserClient;
import dev.hawser.engine.Engine;
import dev.hawser.node.archive.ArchiveWatch;
import dev.hawser.node.config.NodeConfig;
import dev.hawser.node.keys.NodeKeys;
import dev.hawser.pools.Pools;
import dev.hawser.transport.ConnectionBuffers;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** What a running node lends to its HTTP server and its operations. */
public interface NodeContext {
    /** Answers a request that did not come by the client port: here, once, on any thread. */
    void handle(Request request, Consumer<Reply> reply);

    /** Passes a request on with {@code sender}, and holds a reservation for it here until it is answered. */
    void forward(Request request, BiConsumer<Request, Consumer<Reply>> sender, Consumer<Reply> reply);

    NodeConfig config();

    Engine engine();

    Pools pools();

    ConnectionBuffers buffers();

    /** Reaches the other nodes. It has no credential: use {@code withKey}, or send requests that carry one. */
    HawserClient client();

    /** The keys in use now. The same object is returned until they change. */
    NodeKeys keys();

    /** Whether the node knows that no other will take what it passes on. */
    boolean isKeyRetired();

    /** Why it forwards nothing though it is level with its peers, and what mends that. Empty if it does forward. */
    String trustTrouble();

    NodeThreads threads();

    RefusalCounts refusals();

    Latencies.OfNode latencies();

    TrafficMeter traffic();

    LagWatch lag();

    SlowRequests slowRequests();

    Alarms alarms();

    ArchiveWatch archive();
}
