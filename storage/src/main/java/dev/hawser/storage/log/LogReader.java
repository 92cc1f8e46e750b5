package dev.hawser.storage.log;

import dev.hawser.storage.disk.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Reads records by address, from any thread: from a patch, from memory, or from the files. */
public final class LogReader {
    private interface Source {
        byte @Nullable [] read(long address, int skip, int length, IntFunction<byte[]> arrays);
    }

    private final LogFiles files;
    private final @Nullable TailBuffer buffer;

    LogReader(LogFiles files, @Nullable TailBuffer buffer) {
        this.files = files;
        this.buffer = buffer;
    }

    /** For a log that is not being written. */
    public LogReader(LogFiles files) {
        this(files, null);
    }

    /** The whole record, or null if it is damaged or gone. */
    public @Nullable LogRecord record(long address) {
        LogRecord record = files.patches().find(address);
        if (record == null && buffer != null) {
            record = read(address, buffer::get);
        }
        // Packing changes a record's stored form, so all its parts must come from one file.
        for (Segment tried = null; record == null && !Objects.equals(tried, files.segmentAt(address));) {
            tried = files.segmentAt(address);
            record = read(address, files::read);
        }
        return record;
    }

    /**
     * Reads many records together, past the operating system's cache. Each is as {@link #record(long)} gives it, and is
     * valid only until the array is next used.
     *
     * @param parts in order. Each has a record's address, at least its length, and its place in the array.
     */
    public List<@Nullable LogRecord> records(List<Disk.Part> parts, byte[] into) {
        files.readParts(parts.stream().filter(part -> !isHeld(part.offset())).toList(), into);
        List<@Nullable LogRecord> records = new ArrayList<>(parts.size());
        NavigableMap<Long, Disk.Part> ends = new TreeMap<>();
        int[] endBytes = {0};
        for (Disk.Part part : parts) {
            records.add(parse(part, into, (distance, bytes) -> {
                ends.putIfAbsent(part.offset() - distance, new Disk.Part(part.offset() - distance, bytes, endBytes[0]));
                endBytes[0] += bytes;
                return null;
            }));
        }
        byte[] shared = new byte[endBytes[0]];
        files.readParts(List.copyOf(ends.values()), shared);
        for (int at = 0; at < parts.size(); at++) {
            Disk.Part part = parts.get(at);
            LogRecord record = records.get(at) != null ? records.get(at) : parse(part, into, (distance, bytes) -> {
                Disk.Part end = ends.get(part.offset() - distance);
                return end == null || end.length() != bytes ? null : ByteBuffer.wrap(shared).slice(end.at(), bytes);
            });
            records.set(at, record != null ? record : record(part.offset()));
        }
        return records;
    }

    /** The checksum covers the address, so whatever else the array holds there is refused. */
    private @Nullable LogRecord parse(Disk.Part part, byte[] fetched, SharedEnd.Earlier earlier) {
        return isHeld(part.offset())
                ? null
                : SharedEnd.parse(part.offset(), ByteBuffer.wrap(fetched).slice(part.at(), part.length()), earlier);
    }

    /** Whether {@link #parts} is the way to read this record: it is not in memory, and no compaction has moved it. */
    public boolean isOnlyInPlace(long address) {
        Segment segment = isHeld(address) ? null : files.segmentAt(address);
        return segment != null && !segment.isCompacted();
    }

    /** Reads parts of records together, past the operating system's cache. The caller must check them. */
    public void parts(List<Disk.Part> inOrder, byte[] into) {
        files.readParts(inOrder, into);
    }

    private boolean isHeld(long address) {
        return (buffer != null && buffer.holds(address)) || files.patches().find(address) != null;
    }

    private static @Nullable LogRecord read(long address, Source source) {
        byte[] header = source.read(address, 0, LogRecord.HEADER_BYTES, byte[]::new);
        int length = header == null ? -1 : LogRecord.declaredLength(ByteBuffer.wrap(header));
        byte[] stored = length < 0 ? null : source.read(address, 0, length, byte[]::new);
        return stored == null ? null : SharedEnd.parse(address, ByteBuffer.wrap(stored), (distance, bytes) -> {
            byte[] end = source.read(address - distance, 0, bytes, byte[]::new);
            return end == null ? null : ByteBuffer.wrap(end);
        });
    }

    /** As {@link #part}, but only from the log's buffer. */
    public boolean partInMemory(long address, int skip, byte[] into, int length) {
        return buffer != null && buffer.get(address, skip, length, size -> into) != null;
    }

    /** Puts part of a record at the start of {@code into}, or returns false if it is gone. The caller must check it. */
    public boolean part(long address, int skip, byte[] into, int length) {
        LogRecord patch = files.patches().find(address);
        if (patch != null && skip + length <= patch.length()) {
            patch.bytes().get(skip, into, 0, length);
            return true;
        }
        return partInMemory(address, skip, into, length) || files.read(address, skip, length, size -> into) != null;
    }
}
