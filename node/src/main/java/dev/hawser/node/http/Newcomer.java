package dev.hawser.node.http;

import dev.hawser.transport.HandshakeBudget;
import dev.hawser.transport.Refusal;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetAddress;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A connection until it shows a valid key. Its first bytes are charged to the port's {@link HandshakeBudget}. Anyone
 * can finish a handshake here, so only the key earns the refund.
 */
final class Newcomer extends ChannelInboundHandlerAdapter implements HandshakeBudget.Waiter {
    /** The pipeline event that says that the caller has shown one. */
    static final Object RECOGNISED = new Object();

    private final Channel channel;
    private final InetAddress source;
    private final HandshakeBudget budget;
    private final Supplier<ChannelHandler> tls;
    private final Consumer<Refusal> refused;
    private boolean shaking;

    Newcomer(Channel channel, InetAddress source, HandshakeBudget budget, Supplier<ChannelHandler> tls,
            Consumer<Refusal> refused) {
        this.channel = channel;
        this.source = source;
        this.budget = budget;
        this.tls = tls;
        this.refused = refused;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        if (!shaking) {
            if (!budget.begin(this, context.executor().ticker().nanoTime())) {
                ((ByteBuf) bytes).release();
                refuse(Refusal.HANDSHAKE_RATE);
                return;
            }
            shaking = true;
            context.pipeline().addAfter(context.name(), null, tls.get());
        }
        context.fireChannelRead(bytes);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (RECOGNISED.equals(event)) {
            budget.succeeded(this);
            context.pipeline().remove(this);
        } else {
            context.fireUserEventTriggered(event);
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        budget.left(this);
    }

    @Override
    public InetAddress source() {
        return source;
    }

    @Override
    public void refuse(Refusal refusal) {
        refused.accept(refusal);
        var _ = channel.close();
    }
}
