package dev.hawser.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.TooLongFrameException;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a connection's bytes into frames. Netty's decoders keep the whole of a grown buffer for as long as one byte of
 * it is unread, and tell nobody. This holds no more than the frame that is arriving, and announces it first.
 */
final class FrameReader extends ChannelInboundHandlerAdapter {
    private static final int FIRST_BUFFER_BYTES = 256 << 10;

    private final int maxFrameBytes;
    private final IntConsumer buffering;
    private long length;
    private int lengthBytesRead;
    private @Nullable ByteBuf unfinished;

    /** {@code buffering} is told a frame's length before any of it is kept, and 0 when it is whole. */
    FrameReader(int maxFrameBytes, IntConsumer buffering) {
        this.maxFrameBytes = maxFrameBytes;
        this.buffering = buffering;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf in = (ByteBuf) message;
        try {
            while (readLength(in)) {
                ByteBuf frame = readFrame(context, in);
                if (frame == null) {
                    return;
                }
                length = 0;
                lengthBytesRead = 0;
                context.fireChannelRead(frame);
            }
        } finally {
            in.release();
        }
    }

    private boolean readLength(ByteBuf in) {
        for (; lengthBytesRead < Integer.BYTES && in.isReadable(); lengthBytesRead++) {
            length = length << Byte.SIZE | in.readUnsignedByte();
        }
        if (lengthBytesRead == Integer.BYTES && length > maxFrameBytes) {
            throw new TooLongFrameException("a frame of " + length + " bytes, of at most " + maxFrameBytes);
        }
        return lengthBytesRead == Integer.BYTES;
    }

    private @Nullable ByteBuf readFrame(ChannelHandlerContext context, ByteBuf in) {
        int size = (int) length;
        if (unfinished == null) {
            if (in.readableBytes() >= size) {
                return in.readRetainedSlice(size);
            }
            buffering.accept(size);
            unfinished = context.alloc().directBuffer(Math.min(size, FIRST_BUFFER_BYTES), size);
        }
        ByteBuf frame = unfinished.writeBytes(in, Math.min(in.readableBytes(), unfinished.maxWritableBytes()));
        if (frame.readableBytes() < size) {
            return null;
        }
        unfinished = null;
        buffering.accept(0);
        return frame;
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (unfinished != null) {
            unfinished.release();
            unfinished = null;
        }
    }
}
