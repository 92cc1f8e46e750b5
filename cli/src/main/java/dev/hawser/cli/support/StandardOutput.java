package dev.hawser.cli.support;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * The process's standard output, which waits for room even if another process has made it non-blocking. A plain stream
 * would fail then, and not say how much it had written.
 */
public final class StandardOutput extends OutputStream {
    /** The channel copies what it is offered, each time. */
    private static final int PIECE_BYTES = 1 << 16;
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final FileChannel channel = new FileOutputStream(FileDescriptor.out).getChannel();

    @Override
    public void write(int next) throws IOException {
        write(new byte[]{(byte) next}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        // A channel closes when an interrupted thread uses it.
        boolean interrupted = Thread.interrupted();
        try {
            for (int done = 0; done < length;) {
                int taken = channel.write(ByteBuffer.wrap(bytes, offset + done, Math.min(length - done, PIECE_BYTES)));
                if (taken == 0) {
                    LockSupport.parkNanos(PAUSE_NANOS);
                }
                done += taken;
            }
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
