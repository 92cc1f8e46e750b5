package dev.hawser.transport;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.pools.Payer;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Consumer;

/**
 * Carries the bytes of clients that cannot reach another node. TLS runs through a tunnel from end to end, so this node
 * can neither read nor change what passes. Thread-safe.
 */
final class Tunnels {
    static final int MAX_OPEN = 64;
    private static final int CONNECT_MILLIS = 1000;
    private static final Reply OPEN = new Reply.Result(new byte[0]);
    private static final Reply NO_KEY = Reply.Failure.of(ErrorCode.UNAUTHENTICATED, "a tunnel needs a valid key");
    private static final Reply TOO_FAST = Reply.Failure.of(ErrorCode.OVERLOADED, "it is asked for too many tunnels");

    private final Seats open;
    private final TunnelRate rate = new TunnelRate();

    Tunnels(Consumer<Refusal> refused) {
        open = new Seats(MAX_OPEN, refused);
    }

    /**
     * Joins a client's connection to an address, for good. Call it on the connection's event loop.
     *
     * @param listen is told whether the far end has room for more of the client's bytes
     */
    void open(Channel client, Payer payer, String address, Consumer<Boolean> listen, Consumer<Reply> reply) {
        if (payer.equals(Payer.STRANGERS)) {
            reply.accept(NO_KEY);
            return;
        }
        if (!rate.take(payer, System.nanoTime())) {
            reply.accept(TOO_FAST);
            return;
        }
        open.enter(client, payer);
        Addresses.resolveAll(address).whenCompleteAsync((found, failure) -> {
            if (failure == null) {
                connect(client, found, listen, reply);
            } else {
                reply.accept(Reply.Failure.of(ErrorCode.UNAVAILABLE, "it cannot look up " + address));
            }
        }, client.eventLoop());
    }

    private void connect(Channel client, List<InetSocketAddress> untried, Consumer<Boolean> listen,
            Consumer<Reply> reply) {
        ChannelFuture connecting = Sockets.bootstrap(client.eventLoop(), CONNECT_MILLIS)
                .handler(new End(client, client, listen)).connect(untried.get(0));
        Channel far = connecting.channel();
        client.closeFuture().addListener(closed -> far.close());
        connecting.addListener(done -> {
            if (done.isSuccess() && client.isActive()) {
                far.closeFuture().addListener(closed -> client.close());
                // The client sends nothing more until it has the reply, and the far node nothing until it is spoken to.
                reply.accept(OPEN);
                client.pipeline().replace(FrameReader.class, null, new End(client, far, far.config()::setAutoRead));
            } else if (untried.size() > 1 && client.isActive()) {
                connect(client, untried.subList(1, untried.size()), listen, reply);
            } else {
                reply.accept(Reply.Failure.of(ErrorCode.UNAVAILABLE, "it cannot reach that node either"));
            }
        });
    }

    /** Writes what its channel reads to the other, and has the other read only while its own can be written. */
    private final class End extends ChannelInboundHandlerAdapter {
        private final Channel client;
        private final Channel other;
        private final Consumer<Boolean> otherListens;

        End(Channel client, Channel other, Consumer<Boolean> otherListens) {
            this.client = client;
            this.other = other;
            this.otherListens = otherListens;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            other.writeAndFlush(bytes);
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            open.heard(client);
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            otherListens.accept(context.channel().isWritable());
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable seenByTheClientAsAClose) {
            context.close();
        }
    }
}
