package dev.hawser.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Keeps a caller's end of input from TLS until its requests are answered. Netty's engine stops writing once it has read a
 * {@code close_notify}, and has no option to go on. That record looks like any other, but nothing follows it. So the last
 * byte that has arrived, without which its record cannot be read, waits while a reply is owed.
 */
final class HalfClose extends ChannelInboundHandlerAdapter {
    /** The caller will send no more. Whether it still reads cannot be told. */
    final CompletableFuture<Void> inputEnded = new CompletableFuture<>();
    private final BooleanSupplier owesReply;
    @SuppressWarnings("NullAway.Init") // Netty calls handlerAdded before anything else.
    private ChannelHandlerContext context;
    private boolean holdsByte;
    private byte last;

    HalfClose(BooleanSupplier owesReply) {
        this.owesReply = owesReply;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
        added.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    }

    @Override
    public void channelRead(ChannelHandlerContext ignored, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (!bytes.isReadable()) {
            bytes.release();
            return;
        }
        passByte();
        byte end = bytes.getByte(bytes.writerIndex() - 1);
        context.fireChannelRead(bytes.writerIndex(bytes.writerIndex() - 1));
        last = end;
        holdsByte = true;
        if (!owesReply.getAsBoolean()) {
            passByte();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext ignored, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inputEnded.complete(null);
            review();
        } else {
            context.fireUserEventTriggered(event);
        }
    }

    /** Call it when a reply may no longer be owed. It acts later, since TLS may be reading just now. */
    void review() {
        if (holdsByte || inputEnded.isDone()) {
            context.executor().execute(() -> {
                if (holdsByte && !owesReply.getAsBoolean()) {
                    passByte();
                    context.fireChannelReadComplete();
                }
                if (inputEnded.isDone() && !owesReply.getAsBoolean()) {
                    var _ = context.channel().close();
                }
            });
        }
    }

    private void passByte() {
        if (holdsByte) {
            holdsByte = false;
            context.fireChannelRead(Unpooled.wrappedBuffer(new byte[]{last}));
        }
    }
}
