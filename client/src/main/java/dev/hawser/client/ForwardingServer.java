package dev.hawser.client;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import io.netty.channel.EventLoop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a server lends to the client that passes on its callers' requests. Applications never need it. */
public interface ForwardingServer {
    /** The server's own answer to {@link Request.ProveRoutes#NOTHING}: one object for as long as it holds. */
    Reply routesProof();

    /** Where a tenant lives, if the server knows that and the key may be told. With null, other nodes are asked. */
    default @Nullable ShardRange locate(String key, String tenant) {
        return null;
    }

    /**
     * The server's network threads, which must outlast the client. An append or a read of one event that is sent on one
     * of them leaves and is answered there, with no hand-off, and never behind a page.
     */
    default List<EventLoop> loops() {
        return List.of();
    }
}
