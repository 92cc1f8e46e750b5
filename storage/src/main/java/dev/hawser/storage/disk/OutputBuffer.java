package dev.hawser.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Writes one region of a file from start to end, in large pieces. */
public final class OutputBuffer {
    private static final int MOST_BYTES = 128 << 10;

    private final Disk.Output output;
    private final ByteBuffer buffer;
    private long offset;

    public OutputBuffer(Disk.Output output, long offset, long expectedBytes) {
        this.output = output;
        this.offset = offset;
        this.buffer = ByteBuffer.allocate(Math.clamp(expectedBytes, 64, MOST_BYTES));
    }

    /** The file offset of the next byte. */
    public long position() {
        return offset + buffer.position();
    }

    public int bufferedBytes() {
        return buffer.position();
    }

    public void put(ByteBuffer bytes) throws IOException {
        for (int at = bytes.position(); at < bytes.limit();) {
            if (!buffer.hasRemaining()) {
                flush();
            }
            int length = Math.min(buffer.remaining(), bytes.limit() - at);
            buffer.put(bytes.slice(at, length));
            at += length;
        }
    }

    public void flush() throws IOException {
        long next = position();
        output.write(offset, buffer.flip());
        offset = next;
        buffer.clear();
    }
}
