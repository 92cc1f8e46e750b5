package dev.hawser.lab.bench;

import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Another system's client, as {@link PeerLoad} drives it. The implementations are in bench/peers. */
public interface Peer {
    /** Waits for the servers, and makes an empty log for each of these shards. No other load machine writes to them. */
    void open(int[] shards) throws Exception;

    /** Called on one thread. It calls {@code done} exactly once, on any thread: with null if the event was acknowledged. */
    void append(int shard, byte[] event, Consumer<@Nullable Throwable> done);

    /** The CPU time of all servers so far. */
    Duration serverCpu();

    /** How many events the servers say that the opened logs hold. Nothing is appended afterwards. */
    long stored() throws Exception;

    /** Finishes, before a step, work that the last one has left behind. */
    default void settle() throws Exception {}
}
