package dev.hawser.client;

import dev.hawser.api.Request;
import dev.hawser.transport.Identity;
import dev.hawser.transport.NodeConnection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;

/**
 * All that one of a client's threads takes from outside: time, randomness and connections. Applications never need it;
 * it is public so that the simulator can run the client's own routing and trust over its network and clock.
 */
public interface Io extends Executor {
    /** An open connection to a node that has proved its identity. */
    interface Connection {
        /** Whom a request is sent to. */
        Identity node();

        /** The oldest key under which a reply can still arrive, and so the one by which replies are judged. */
        default Identity oldest() {
            return node();
        }

        boolean isOpen();

        /** Sends the request with {@code shown} in place of its key, or drops it if the connection has closed. */
        void send(long id, Request request, String shown);

        /** Sends a ping. */
        void ping();

        /** When anything last arrived. Only its changes matter. */
        long heardNanos();

        /** Whether a request is reaching the node slowly. */
        default boolean isUploading() {
            return false;
        }

        /** Whether part of a reply has arrived, and the rest is awaited. */
        default boolean isInFrame() {
            return false;
        }

        long unsentBytes();

        /** The listener is called later, never from within this call. */
        void close();
    }

    /** A clock that never steps. From any thread. */
    long nanos();

    /** A clock that may step, but also counts the time for which the machine was suspended. */
    long wallMillis();

    RandomGenerator random();

    boolean isOwnThread();

    void schedule(Runnable task, int millis);

    /** As {@link NodeConnection#open}. Success completes on this thread, before anything is read. */
    CompletableFuture<Connection> dial(String address, int node, IntToLongFunction keyFloor,
            NodeConnection.Listener listener);

    /** The same, through a tunnel at the member that has this address, which is shown the pass for its certificate. */
    CompletableFuture<Connection> dialThrough(String address, int member, int node, Function<Identity, String> pass,
            IntToLongFunction keyFloor,
            NodeConnection.Listener listener);

    /** Ends the thread and its connections. */
    CompletableFuture<Void> shutDown();
}
