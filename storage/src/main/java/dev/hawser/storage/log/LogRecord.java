package dev.hawser.storage.log;

import dev.hawser.storage.disk.Checksums;
import dev.hawser.wire.WireWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One record of the log. Its address is its offset in the log as first written, and never changes.
 *
 * @param incarnation which of the node's replicas of that shard; a dropped replica's number is never used again
 * @param number a committed index, a note's number, or a promise's fence
 * @param bytes the whole record, header included
 * @param storedBytes what it takes of the log, which is less if it has a {@link SharedEnd}
 */
public record LogRecord(long address, Kind kind, int shard, int incarnation, long number, ByteBuffer bytes,
        int storedBytes) {
    public static final int HEADER_BYTES = 28;
    private static final byte[] BLANK_HEADER = new byte[HEADER_BYTES];
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final List<Kind> KINDS = List.of(Kind.values());

    /** The order is part of the format. */
    public enum Kind {
        /** A run, and the shard's commit when it was appended. */
        RUN, PROMISE,
        /** A shard's commit, and that entry's hash. */
        COMMIT, DROP, NOTE,
        /** The holes found at a start. Every hard state before it has lost data. */
        LOSS,
        /** A block's leaves and its seal on their root. */
        BLOCK_SEAL,
        /** A run of one entry, which refers to an earlier {@link #BLOCK_SEAL} for its seal. */
        ENTRY,
        /** A {@link dev.hawser.storage.StoredBase}. Its replica needs none of the entries that it trims. */
        BASE;

        public boolean holdsEntries() {
            return this == RUN || this == ENTRY;
        }

        public boolean diesWithReplica() {
            return holdsEntries() || this == PROMISE || this == COMMIT || this == BASE;
        }
    }

    /** What follows the header. */
    public ByteBuffer body() {
        return bytes.slice(HEADER_BYTES, length() - HEADER_BYTES);
    }

    /** The same record, with bytes that outlive a scan's buffer. */
    public LogRecord copy() {
        if (storedBytes < length()) {
            return this; // It was made whole in a buffer of its own.
        }
        return new LogRecord(address, kind, shard, incarnation, number,
                ByteBuffer.allocate(length()).put(0, bytes, 0, length()), storedBytes);
    }

    LogRecord storedIn(int logBytes) {
        return new LogRecord(address, kind, shard, incarnation, number, bytes, logBytes);
    }

    public int length() {
        return bytes.limit();
    }

    /** Empties {@code out} and leaves room for a header. The caller then writes the body. */
    public static WireWriter begin(WireWriter out) {
        return out.reset().raw(BLANK_HEADER);
    }

    /** Fills in the header of a record made with {@link #begin}. */
    public static void finish(WireWriter out, long address, Kind kind, int shard, int incarnation, long number) {
        byte[] bytes = out.array();
        declare(bytes, out.size(), kind.ordinal());
        INTS.set(bytes, 12, shard);
        INTS.set(bytes, 16, incarnation);
        LONGS.set(bytes, 20, number);
        INTS.set(bytes, 0, check(address, Checksums.crc(bytes, 4, out.size())));
    }

    static void declare(byte[] header, int length, int kindByte) {
        INTS.set(header, 4, length);
        INTS.set(header, 8, lengthCheck(length) << 8 | kindByte);
    }

    static int kindByte(ByteBuffer header) {
        return header.get(11) & 0xff;
    }

    /** The length that a header declares, or -1 if that part of it is damaged. */
    static int declaredLength(ByteBuffer bytes) {
        if (bytes.limit() < HEADER_BYTES) {
            return -1;
        }
        int length = bytes.getInt(4);
        return length >= HEADER_BYTES && bytes.getInt(8) >>> 8 == lengthCheck(length) ? length : -1;
    }

    /** The record at the start of {@code bytes}, or null if it is damaged or belongs at another address. */
    static @Nullable LogRecord parse(long address, ByteBuffer bytes) {
        int length = declaredLength(bytes);
        if (length < 0 || length > bytes.limit()
                || bytes.getInt(0) != check(address, Checksums.crc(bytes, 4, length))) {
            return null;
        }
        return new LogRecord(address, KINDS.get(kindByte(bytes)), bytes.getInt(12), bytes.getInt(16), bytes.getLong(20),
                bytes.slice(0, length), length);
    }

    static int lengthCheck(int length) {
        return (int) (Checksums.mix(length) >>> 40);
    }

    private static int check(long address, int crc) {
        return crc ^ (int) Checksums.mix(address);
    }
}
