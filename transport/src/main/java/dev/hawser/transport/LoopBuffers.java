package dev.hawser.transport;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import io.netty.channel.unix.Buffer;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.internal.CleanableDirectBuffer;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Gives an event loop the same few buffers for every packet, so that they stay in its core's cache. Nearly all are
 * released within one read or write. While they are taken, Netty's own allocator serves.
 */
final class LoopBuffers extends AbstractByteBufAllocator {
    static final LoopBuffers INSTANCE = new LoopBuffers();

    private static final int SLABS = 8;
    private static final int SLAB_BYTES = 512 << 10;
    private static final FastThreadLocal<Slab[]> OF_THREAD = new FastThreadLocal<>() {
        @Override
        protected Slab[] initialValue() {
            return new Slab[SLABS];
        }
    };

    private static final class Slab implements CleanableDirectBuffer {
        private final ByteBuffer whole = ByteBuffer.allocateDirect(SLAB_BYTES);
        private final long address = Buffer.memoryAddress(whole);
        private ByteBuffer part = whole;
        private volatile boolean taken;

        Slab take(int bytes) {
            taken = true;
            part = whole.slice(0, bytes);
            return this;
        }

        @Override
        public ByteBuffer buffer() {
            return part;
        }

        @Override
        public void clean() {
            taken = false;
        }

        @Override
        public boolean hasMemoryAddress() {
            return true;
        }

        @Override
        public long memoryAddress() {
            return address;
        }
    }

    private static final class SlabBuffer extends UnpooledDirectByteBuf {
        private final Slab first;
        private @Nullable Slab current;

        SlabBuffer(Slab slab, int mostBytes) {
            super(INSTANCE, slab.buffer(), mostBytes);
            first = slab;
            current = slab;
            clear();
        }

        /** For growing. */
        @Override
        protected CleanableDirectBuffer allocateDirectBuffer(int bytes) {
            current = free(bytes);
            return current == null ? super.allocateDirectBuffer(bytes) : current.take(bytes);
        }

        @Override
        public boolean hasMemoryAddress() {
            return current != null;
        }

        @Override
        public long memoryAddress() {
            return current == null ? super.memoryAddress() : current.address;
        }

        @Override
        protected void deallocate() {
            super.deallocate();
            first.clean();
        }
    }

    private LoopBuffers() {
        super(true);
    }

    private static @Nullable Slab free(int bytes) {
        if (bytes > SLAB_BYTES || !(Thread.currentThread() instanceof FastThreadLocalThread)) {
            return null;
        }
        Slab[] slabs = OF_THREAD.get();
        for (int i = 0; i < SLABS; i++) {
            slabs[i] = slabs[i] == null ? new Slab() : slabs[i];
            if (!slabs[i].taken) {
                return slabs[i];
            }
        }
        return null;
    }

    @Override
    protected ByteBuf newDirectBuffer(int bytes, int mostBytes) {
        Slab slab = free(bytes);
        return slab == null
                ? ByteBufAllocator.DEFAULT.directBuffer(bytes, mostBytes)
                : new SlabBuffer(slab.take(bytes), mostBytes);
    }

    @Override
    protected ByteBuf newHeapBuffer(int bytes, int mostBytes) {
        return ByteBufAllocator.DEFAULT.heapBuffer(bytes, mostBytes);
    }

    @Override
    public boolean isDirectBufferPooled() {
        return true;
    }
}
