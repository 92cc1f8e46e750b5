package dev.hawser.lab.torture.load;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.Passes;
import dev.hawser.client.Profile;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.transport.NodeConnection;
import dev.hawser.transport.Sockets;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Sends a request once, to one node, whatever its key. The client would hide a wrong first answer behind a retry. */
public final class DirectLinks implements AutoCloseable {
    private static final int CONNECT_MILLIS = 2000;
    private static final long REDIAL_MILLIS = 100;

    private final class Link implements NodeConnection.Listener {
        final Map<Long, CompletableFuture<Reply>> waiting = new ConcurrentHashMap<>();
        final CompletableFuture<NodeConnection> connection;
        final String address;

        Link(int node, String address) {
            this.address = address;
            connection = NodeConnection.open(loops.next(), tls, address, node, _ -> 0, CONNECT_MILLIS, this);
            connection.exceptionallyAsync(_ -> {
                links.remove(address, this);
                return null;
            }, CompletableFuture.delayedExecutor(REDIAL_MILLIS, TimeUnit.MILLISECONDS));
        }

        @Override
        public void replied(long id, Reply reply) {
            CompletableFuture<Reply> answer = waiting.remove(id);
            if (answer != null) {
                answer.complete(reply);
            }
        }

        @Override
        public void closed(@Nullable Throwable cause) {
            links.remove(address, this);
            waiting.values().forEach(answer -> answer.complete(unknown("the connection closed")));
        }
    }

    private final EventLoopGroup loops = Sockets.loops("torture", 1);
    private final Map<String, Link> links = new ConcurrentHashMap<>();
    private final AtomicLong ids = new AtomicLong();
    private final Passes passes = new Passes();
    private final SslContext tls;

    public DirectLinks(Profile profile) {
        tls = profile.tls();
    }

    public Reply send(NodeSpec node, Request request, Duration limit) {
        Link link = links.computeIfAbsent(node.client(), address -> new Link(node.id(), address));
        NodeConnection connection = link.connection.exceptionally(_ -> null)
                .completeOnTimeout(null, limit.toMillis(), TimeUnit.MILLISECONDS).join();
        if (connection == null || !connection.isOpen()) {
            return Reply.Failure.of(ErrorCode.UNAVAILABLE, "not sent");
        }
        long id = ids.incrementAndGet();
        CompletableFuture<Reply> answer = new CompletableFuture<>();
        link.waiting.put(id, answer);
        connection.send(id, request, passes.toShow(request.key(), connection.node()));
        Reply reply = answer.completeOnTimeout(unknown("no reply"), limit.toMillis(), TimeUnit.MILLISECONDS).join();
        link.waiting.remove(id);
        return reply;
    }

    private static Reply unknown(String why) {
        return Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, why);
    }

    @Override
    public void close() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
