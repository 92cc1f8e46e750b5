package dev.hawser.client;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.Retirements;
import dev.hawser.api.ShardRange;
import org.jspecify.annotations.Nullable;

/** What a server lends to the client that passes on its callers' requests. Applications never need it. */
public interface ForwardingServer {
    /** The server's own answer to {@link Request.ProveRoutes#NOTHING}: one object for as long as it holds. */
    Reply routesProof();

    /** What the server knows without a proof, as a profile does. */
    default Retirements known() {
        return Retirements.NONE;
    }

    /** Where a tenant lives, if the server knows that and the key may be told. With null, other nodes are asked. */
    default @Nullable ShardRange locate(String key, String tenant) {
        return null;
    }
}
