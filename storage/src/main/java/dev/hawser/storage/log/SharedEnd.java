package dev.hawser.storage.log;

import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Stores a flush's seal once. Its runs end in the same signature, key and upper branches, so a record that ends as an
 * earlier one of its group does has only a reference to those bytes. Its checksum is that of the whole record, and
 * readers get the whole record, so nothing above the log knows of this.
 */
final class SharedEnd {
    /** Marks the kind of a shortened record. */
    private static final int SHORTENED = 0x80;
    /** How far before the record the bytes begin, and how many they are. */
    private static final int REFERENCE_BYTES = Integer.BYTES + Short.BYTES;
    /** More than a key and its enrolment take, so that each new signature is stored in full. */
    private static final int LEAST_BYTES = 128;

    /** Gives bytes that begin some distance before a record, or null if they cannot be read. */
    interface Earlier {
        @Nullable
        ByteBuffer read(int distance, int bytes);
    }

    /** The end of the last record that kept its own, and the address after it. */
    private byte[] kept = {};
    private long keptTo;

    /** Shortens a finished record in place if it can, and returns the length to store. */
    int shorten(WireWriter record, int shareableBytes, long address, long groupStart) {
        byte[] bytes = record.array();
        int length = record.size();
        int most = keptTo > groupStart ? Math.min(shareableBytes, kept.length) : 0;
        int shared = 0;
        while (shared < most && bytes[length - 1 - shared] == kept[kept.length - 1 - shared]) {
            shared++;
        }
        if (shared >= LEAST_BYTES) {
            int stored = length - shared + REFERENCE_BYTES;
            ByteBuffer view = ByteBuffer.wrap(bytes);
            view.position(length - shared).putInt((int) (address - keptTo) + shared).putShort((short) shared);
            LogRecord.declare(bytes, stored, LogRecord.kindByte(view) | SHORTENED);
            return stored;
        }
        if (shareableBytes >= LEAST_BYTES) {
            kept = Arrays.copyOfRange(bytes, length - shareableBytes, length);
            keptTo = address + length;
        }
        return length;
    }

    /** The record at the start of {@code stored}, made whole, or null if any part of it is damaged. */
    static @Nullable LogRecord parse(long address, ByteBuffer stored, Earlier earlier) {
        int length = LogRecord.declaredLength(stored);
        if (length < 0 || length > stored.limit() || (LogRecord.kindByte(stored) & SHORTENED) == 0) {
            return LogRecord.parse(address, stored);
        }
        int own = length - REFERENCE_BYTES;
        int distance = stored.getInt(own);
        int shared = stored.getShort(own + Integer.BYTES);
        ByteBuffer end = shared < LEAST_BYTES || distance < shared ? null : earlier.read(distance, shared);
        if (end == null) {
            return null;
        }
        ByteBuffer whole = ByteBuffer.allocate(own + shared).put(0, stored, 0, own).put(own, end, 0, shared);
        LogRecord.declare(whole.array(), own + shared, LogRecord.kindByte(stored) & ~SHORTENED);
        LogRecord record = LogRecord.parse(address, whole);
        return record == null ? null : record.storedIn(length);
    }
}
