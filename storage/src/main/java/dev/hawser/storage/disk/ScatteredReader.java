package dev.hawser.storage.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Reads many parts of a file with one request to the disk, past the operating system's cache. A page that is read once
 * costs several times more to cache than to fetch, and pushes out the index. journal/copying-in-runs.md has the prices.
 */
final class ScatteredReader {
    private static final int MOST_READS = 64;
    private static final int BUFFER_BYTES = 512 << 10;
    /** Reading through a shorter gap costs less than another read. */
    private static final int GAP_BYTES = 16 << 10;

    // The kernel's struct iocb and struct io_event, in words.
    private static final int REQUEST_WORDS = 8;
    private static final int REQUEST_DATA = 0;
    /** Its high half. The low one is the operation, and 0 reads. */
    private static final int REQUEST_FILE = 2;
    private static final int REQUEST_BUFFER = 3;
    private static final int REQUEST_LENGTH = 4;
    private static final int REQUEST_OFFSET = 5;
    private static final int EVENT_WORDS = 4;
    private static final int EVENT_RESULT = 2;

    /** For the whole process, since ending a kernel context takes tens of milliseconds. */
    private static final Queue<ScatteredReader> IDLE = new ConcurrentLinkedQueue<>();

    /** Whole blocks of the file, and where in the buffer they go. */
    private record Read(long offset, int length, int at) {}

    private final long context;
    private final MemorySegment buffer;
    private final MemorySegment requests;
    private final MemorySegment pointers;
    private final MemorySegment events;
    private final List<Read> reads = new ArrayList<>();
    private int used;

    private ScatteredReader(long context, int blockBytes) {
        this.context = context;
        // The kernel may write to these for as long as a read is under way, so they are never freed.
        buffer = Arena.global().allocate(BUFFER_BYTES, blockBytes);
        requests = Arena.global().allocate(ValueLayout.JAVA_LONG, MOST_READS * REQUEST_WORDS);
        pointers = Arena.global().allocate(ValueLayout.JAVA_LONG, MOST_READS);
        events = Arena.global().allocate(ValueLayout.JAVA_LONG, MOST_READS * EVENT_WORDS);
    }

    /** As {@link Disk#readParts}. Returns false, having read nothing, if the system has no room for such requests. */
    static boolean read(Path file, int blockBytes, List<Disk.Part> parts, byte[] into) throws IOException {
        ScatteredReader reader = take(blockBytes);
        if (reader == null) {
            return false;
        }
        int descriptor = Libc.openForDirectReading(file);
        try {
            if (descriptor < 0 || !reader.readAll(descriptor, blockBytes, parts, into)) {
                throw new Disk.UnreadableException("cannot read " + file);
            }
            return true;
        } finally {
            IDLE.add(reader);
            if (descriptor >= 0) {
                Libc.close(descriptor);
            }
        }
    }

    private static @Nullable ScatteredReader take(int blockBytes) {
        ScatteredReader idle = IDLE.poll();
        long context = idle == null ? Libc.newContext(MOST_READS) : 0;
        return context == 0 ? idle : new ScatteredReader(context, blockBytes);
    }

    private boolean readAll(int descriptor, int blockBytes, List<Disk.Part> parts, byte[] into) {
        long covered = 0;
        for (Disk.Part part : parts) {
            long end = Math.ceilDiv(part.end(), blockBytes) * blockBytes;
            long at = Math.max(covered, part.offset() / blockBytes * blockBytes);
            at = !reads.isEmpty() && at - covered <= GAP_BYTES ? covered : at;
            while (at < end) {
                if ((used == BUFFER_BYTES || reads.size() == MOST_READS) && !finish(descriptor, parts, into)) {
                    return false;
                }
                int length = (int) Math.min(end - at, BUFFER_BYTES - used);
                add(at, length);
                at += length;
            }
            covered = Math.max(covered, end);
        }
        return finish(descriptor, parts, into);
    }

    private void add(long offset, int length) {
        Read last = reads.isEmpty() ? null : reads.getLast();
        if (last != null && last.offset + last.length == offset) {
            reads.set(reads.size() - 1, new Read(last.offset, last.length + length, last.at));
        } else {
            reads.add(new Read(offset, length, used));
        }
        used += length;
    }

    /** Makes the reads that have gathered. It returns only when none is under way. */
    private boolean finish(int descriptor, List<Disk.Part> parts, byte[] into) {
        for (int i = 0; i < reads.size(); i++) {
            Read read = reads.get(i);
            MemorySegment request = requests.asSlice((long) i * REQUEST_WORDS * Long.BYTES);
            request.setAtIndex(ValueLayout.JAVA_LONG, REQUEST_DATA, i);
            request.setAtIndex(ValueLayout.JAVA_LONG, REQUEST_FILE, (long) descriptor << Integer.SIZE);
            request.setAtIndex(ValueLayout.JAVA_LONG, REQUEST_BUFFER, buffer.address() + read.at);
            request.setAtIndex(ValueLayout.JAVA_LONG, REQUEST_LENGTH, read.length);
            request.setAtIndex(ValueLayout.JAVA_LONG, REQUEST_OFFSET, read.offset);
            pointers.setAtIndex(ValueLayout.JAVA_LONG, i, request.address());
        }
        int started = Math.max(0, Libc.submit(context, pointers, reads.size()));
        boolean whole = started == reads.size();
        for (int left = started; left > 0;) {
            // A signal ends the wait early.
            int ended = Math.max(0, Libc.await(context, events, left));
            for (long event = 0; event < (long) ended * EVENT_WORDS; event += EVENT_WORDS) {
                whole &= copy(reads.get((int) events.getAtIndex(ValueLayout.JAVA_LONG, event)),
                        events.getAtIndex(ValueLayout.JAVA_LONG, event + EVENT_RESULT), parts, into);
            }
            left -= ended;
        }
        reads.clear();
        used = 0;
        return whole;
    }

    /** Returns false if the read failed, or the file ends before a part does. */
    private boolean copy(Read read, long result, List<Disk.Part> parts, byte[] into) {
        for (Disk.Part part : parts) {
            long from = Math.max(part.offset(), read.offset);
            long to = Math.min(part.end(), read.offset + read.length);
            if (from < to && to > read.offset + result) {
                return false;
            } else if (from < to) {
                MemorySegment.copy(buffer, ValueLayout.JAVA_BYTE, read.at + from - read.offset, into,
                        (int) (part.at() + from - part.offset()), (int) (to - from));
            }
        }
        return true;
    }
}
