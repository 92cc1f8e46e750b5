package dev.hawser.storage.log;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads records by address, from any thread: from a patch, from memory, or from the files. */
public final class LogReader {
    private final LogFiles files;
    private final @Nullable TailBuffer buffer;
    private final ReadAround readAround;

    /** For a log that is not being written. */
    public LogReader(LogFiles files) {
        this(files, null, 1024);
    }

    LogReader(LogFiles files, @Nullable TailBuffer buffer, int rememberedWindows) {
        this.files = files;
        this.buffer = buffer;
        readAround = new ReadAround(files, rememberedWindows);
    }

    /** The whole record, or null if it is damaged or gone. */
    public @Nullable LogRecord record(long address) {
        ByteBuffer header = part(address, 0, LogRecord.HEADER_BYTES);
        int length = header == null ? -1 : LogRecord.declaredLength(header);
        ByteBuffer bytes = length < 0 ? null : part(address, 0, length);
        return bytes == null ? null : LogRecord.parse(address, bytes);
    }

    /** Part of a record, which the caller must check. */
    public @Nullable ByteBuffer part(long address, int skip, int length) {
        LogRecord patch = files.patches().find(address);
        if (patch != null && skip + length <= patch.length()) {
            return patch.bytes().slice(skip, length);
        }
        byte[] bytes = buffer == null ? null : buffer.get(address, skip, length);
        if (bytes == null) {
            readAround.beforeReading(address);
            bytes = files.read(address, skip, length);
        }
        return bytes == null ? null : ByteBuffer.wrap(bytes);
    }
}
