package dev.hawser.transport;

import dev.hawser.wire.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;

/** The frames of one write. Large arrays are only referred to, and go straight from where they are to the socket's buffer. */
final class Outflow {
    private record Splice(int at, byte[] bytes, int length) {}

    final WireWriter out;
    private final List<Splice> splices = new ArrayList<>();
    private int splicedBytes;
    /** Where each whole frame ends in the write. */
    private final List<Integer> ends = new ArrayList<>();
    private int wholeBytes;

    Outflow(WireWriter scratch) {
        out = scratch.reset();
    }

    void beginFrame() {
        out.beginSized();
    }

    /** Of the frame that has been begun. */
    int frameBytes() {
        return out.size() + splicedBytes - wholeBytes - Integer.BYTES;
    }

    void splice(byte[] bytes, int length) {
        splices.add(new Splice(out.size(), bytes, length));
        splicedBytes += length;
    }

    void endFrame() {
        wholeBytes = out.size() + splicedBytes;
        ends.add(wholeBytes);
    }

    int wholeBytes() {
        return wholeBytes;
    }

    /** The whole frames, each after its length. */
    ByteBuf toBuffer(ByteBufAllocator allocator) {
        ByteBuf frames = allocator.directBuffer(out.size() + splicedBytes);
        int done = 0;
        for (Splice splice : splices) {
            frames.writeBytes(out.array(), done, splice.at - done).writeBytes(splice.bytes, 0, splice.length);
            done = splice.at;
        }
        frames.writeBytes(out.array(), done, out.size() - done);
        int start = 0;
        for (int end : ends) {
            frames.setInt(start, end - start - Integer.BYTES);
            start = end;
        }
        return frames.writerIndex(wholeBytes);
    }
}
