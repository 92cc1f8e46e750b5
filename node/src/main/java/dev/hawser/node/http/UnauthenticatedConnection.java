package dev.hawser.node.http;

import dev.hawser.transport.HandshakeBudget;
import dev.hawser.transport.LoopShare;
import dev.hawser.transport.Refusal;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A connection until it shows a valid key. Its first bytes are charged to the port's {@link HandshakeBudget}. Behind a
 * proxy, good and bad callers share one host and look alike until after the handshake, so one that is over the rate
 * waits its turn: a caller that loops then slows itself down, and nobody is refused.
 */
final class UnauthenticatedConnection extends ChannelInboundHandlerAdapter implements HandshakeBudget.Waiter {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(4);
    /** Handshakes that succeed meanwhile bring a turn forward. */
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int SILENCE_SECONDS = 10;

    /** The pipeline events that say what a request's head has shown. */
    enum Shown {
        VALID_KEY, NO_VALID_KEY
    }

    private final Channel channel;
    private final InetAddress source;
    private final HandshakeBudget budget;
    private final Supplier<ChannelHandler> tls;
    private final Consumer<Refusal> refused;
    private boolean shaking;
    /** What has arrived while the handshake waits. */
    private final List<Object> early = new ArrayList<>();

    UnauthenticatedConnection(Channel channel, InetAddress source, HandshakeBudget budget, Supplier<ChannelHandler> tls,
            Consumer<Refusal> refused) {
        this.channel = channel;
        this.source = source;
        this.budget = budget;
        this.tls = tls;
        this.refused = refused;
    }

    /** TLS times a handshake only from its first bytes. */
    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        Future<?> silence = context.executor().schedule(() -> {
            if (!shaking && early.isEmpty()) {
                refuse(Refusal.HANDSHAKE_TIMEOUT);
            }
        }, SILENCE_SECONDS, TimeUnit.SECONDS);
        channel.closeFuture().addListener(_ -> silence.cancel(false));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        if (shaking) {
            context.fireChannelRead(bytes);
            return;
        }
        early.add(bytes);
        if (early.size() > 1) {
            return;
        }
        long now = context.executor().ticker().nanoTime();
        if (budget.reserve(this, now, PATIENCE_NANOS) == HandshakeBudget.REFUSED) {
            refuse(Refusal.HANDSHAKE_RATE);
        } else {
            awaitTurn(context, now + PATIENCE_NANOS);
        }
    }

    private void awaitTurn(ChannelHandlerContext context, long deadline) {
        if (!channel.isOpen()) {
            return;
        }
        long now = context.executor().ticker().nanoTime();
        long wait = budget.waitNanos(this, now);
        if (wait == 0) {
            shakeHands(context);
        } else if (now - deadline >= 0) {
            refuse(Refusal.HANDSHAKE_RATE);
        } else {
            valve(context).listen(false);
            var _ = context.executor().schedule(() -> awaitTurn(context, deadline), Math.min(wait, LOOK_NANOS),
                    TimeUnit.NANOSECONDS);
        }
    }

    private static LoopShare.Valve valve(ChannelHandlerContext context) {
        return context.pipeline().get(LoopShare.Valve.class);
    }

    private void shakeHands(ChannelHandlerContext context) {
        budget.start(this);
        shaking = true;
        context.pipeline().addAfter(context.name(), null, tls.get());
        valve(context).listen(true);
        List<Object> first = List.copyOf(early);
        early.clear();
        first.forEach(context::fireChannelRead);
        context.fireChannelReadComplete();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event == Shown.VALID_KEY) {
            budget.succeeded(this);
            context.pipeline().remove(this);
        } else if (event == Shown.NO_VALID_KEY) {
            budget.spoke(this);
        } else {
            context.fireUserEventTriggered(event);
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        budget.left(this);
        early.forEach(ReferenceCountUtil::release);
        early.clear();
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
