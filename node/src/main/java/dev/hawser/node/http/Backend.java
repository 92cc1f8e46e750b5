package dev.hawser.node.http;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.pools.Payer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the HTTP API needs from the cluster. */
interface Backend {
    /** How this node's copy of the directory sees a key. Requests are authorised by whoever serves them. */
    enum Caller {
        STRANGER, KNOWN, MONITOR, ADMIN
    }

    /** A reply, and the value of the header that names a better node to call, if there is one. */
    record Written(Reply reply, @Nullable String leader) {
        /** Throws the refusal, if there is one. */
        <R extends Reply> Response respond(Class<R> type, Function<R, Response> form) {
            Response response = form.apply(Problem.expect(type, reply));
            return leader == null ? response : response.withHeader("hawser-leader", leader);
        }
    }

    /** The cluster's id, to which cursors are bound. */
    String cluster();

    Caller identify(String key);

    /** Whether every node runs this release, and none can go back. */
    default boolean isUpgraded() {
        return true;
    }

    /** The date for an erasure that this node signs now. */
    default long dateOf(Request.Erase erase) {
        return System.currentTimeMillis();
    }

    /** Who pays for what this key asks of a tenant or, with null, of no one tenant. */
    Payer payer(String key, @Nullable String tenant);

    /** Serves the request here or on another node. A refusal is a {@link Reply.Failure}, never an exception. */
    CompletableFuture<Reply> send(Request request);

    /**
     * The same for a caller's own write.
     *
     * @param strict whether "duplicate" must never be the result of this node's own retry. Where it may be, the outcome is then unknown.
     */
    CompletableFuture<Written> write(Request.Write write, boolean strict);

    /** For encoding large replies, which would hold up the other sockets of a connection's thread. */
    Executor bulk(Payer payer);
}
