package dev.hawser.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link WireWriter} wrote, from bytes that may be hostile: every method returns a copy or throws
 * {@link MalformedException}, and none allocates by a length that the input does not back.
 */
public final class WireReader {
    /** Leaves room to add to any number read without overflow. */
    public static final long MAX_NUMBER = (1L << 62) - 1;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final ByteBuffer NO_BUFFER = ByteBuffer.allocate(0);

    /** An array is read directly, since each call of a buffer costs more than the byte that it gives. */
    private final byte @Nullable [] array;
    private final ByteBuffer buffer;
    private int position;
    private int end;

    /** Reads from the buffer's position to its limit, and moves neither. */
    public WireReader(ByteBuffer buffer) {
        this.buffer = buffer;
        array = null;
        position = buffer.position();
        end = buffer.limit();
    }

    public WireReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    /** Positions count from the start of the array. */
    public WireReader(byte[] bytes, int from, int to) {
        buffer = NO_BUFFER;
        array = bytes;
        position = Objects.checkFromToIndex(from, to, bytes.length);
        end = to;
    }

    /** Decodes a value that must fill {@code bytes} exactly. */
    public static <T> T whole(byte[] bytes, Function<WireReader, T> read) {
        WireReader in = new WireReader(bytes);
        T value = read.apply(in);
        require(!in.hasMore(), "trailing bytes");
        return value;
    }

    /** Decodes a value from the start of {@code bytes}, and ignores the fields that a later release has added after it. */
    public static <T> T leading(byte[] bytes, Function<WireReader, T> read) {
        return read.apply(new WireReader(bytes));
    }

    public static void require(boolean condition, String problem) {
        if (!condition) {
            throw new MalformedException(problem);
        }
    }

    public int u8() {
        need(1);
        return byteAt(position++) & 0xff;
    }

    private byte byteAt(int at) {
        return array != null ? array[at] : buffer.get(at);
    }

    private long longAt(int at) {
        return array != null ? (long) LONGS.get(array, at) : buffer.getLong(at);
    }

    public boolean bool() {
        int value = u8();
        require(value <= 1, "not a boolean");
        return value == 1;
    }

    public long i64() {
        skip(Long.BYTES);
        return longAt(position - Long.BYTES);
    }

    public long number() {
        int first = u8();
        return first < 0x80 ? first : longNumber(first);
    }

    private long longNumber(int first) {
        long value = first & 0x7f;
        for (int shift = 7; shift < 63; shift += 7) {
            int next = u8();
            value |= (long) (next & 0x7f) << shift;
            if (next < 0x80) {
                require(next != 0, "padded number");
                require(value <= MAX_NUMBER, "number too large");
                return value;
            }
        }
        throw new MalformedException("number too long");
    }

    public int smallNumber() {
        long value = number();
        require(value <= Integer.MAX_VALUE, "number too large");
        return (int) value;
    }

    public byte[] raw(int length) {
        need(length);
        byte[] bytes = new byte[length];
        copyTo(bytes, 0, length);
        return bytes;
    }

    public byte[] bytes() {
        return raw(smallNumber());
    }

    /** Passes over what {@link #bytes()} would return. Returns how many there were. */
    public int skipBytes() {
        int length = smallNumber();
        skip(length);
        return length;
    }

    /** Refuses what {@link #string} refuses, and makes no string if the text is ASCII. */
    public void skipString() {
        int start = position;
        int length = skipBytes();
        int at = position - length;
        long bits = 0;
        for (; at <= position - Long.BYTES; at += Long.BYTES) {
            bits |= longAt(at);
        }
        if (at < position && at <= end - Long.BYTES) {
            bits |= longAt(at) >>> (Long.SIZE - Byte.SIZE * (position - at));
        } else {
            for (; at < position; at++) {
                bits |= byteAt(at);
            }
        }
        if ((bits & 0x8080808080808080L) != 0) {
            position = start;
            string();
        }
    }

    public void skip(int length) {
        need(length);
        position += length;
    }

    /** Reads a four-byte length, and lets nothing past it be read until the result is passed to {@link #endSized}. */
    public int beginSized() {
        int length = u8() << 24 | u8() << 16 | u8() << 8 | u8();
        need(length);
        int outerLimit = end;
        end = position + length;
        return outerLimit;
    }

    /** Passes over what is left of the sized part. */
    public void endSized(int outerLimit) {
        position = end;
        end = outerLimit;
    }

    public int position() {
        return position;
    }

    /** Copies what has been read or skipped since an earlier {@link #position()}. */
    public byte[] copySince(int start) {
        byte[] bytes = new byte[position - start];
        copy(start, bytes, 0, bytes.length);
        return bytes;
    }

    /** Copies a part of what has been read or skipped. */
    public void copy(int start, byte[] into, int at, int length) {
        if (array != null) {
            System.arraycopy(array, start, into, at, length);
        } else {
            buffer.get(start, into, at, length);
        }
    }

    public String string() {
        String text = utf8(bytes());
        if (text == null) {
            throw new MalformedException("not UTF-8");
        }
        return text;
    }

    /** Null unless the bytes are UTF-8. */
    public static @Nullable String utf8(byte[] bytes) {
        String text = new String(bytes, StandardCharsets.UTF_8);
        // Bad bytes decode as U+FFFD, which then encodes as other bytes.
        return text.indexOf('\uFFFD') < 0 || Arrays.equals(bytes, text.getBytes(StandardCharsets.UTF_8)) ? text : null;
    }

    /** The number of items of the list that follows. */
    public int listSize(int limit) {
        int count = smallNumber();
        require(count <= limit && count <= end - position, "list too long");
        return count;
    }

    public <T> List<T> list(int limit, Function<WireReader, T> readItem) {
        int count = listSize(limit);
        if (count == 1) {
            // Most lists have one item, and this one holds it without an array: one cache miss less.
            return List.of(readItem.apply(this));
        }
        List<T> items = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            items.add(readItem.apply(this));
        }
        return items;
    }

    public List<Integer> numbers(int limit) {
        return List.copyOf(list(limit, WireReader::smallNumber));
    }

    public <T> @Nullable T optional(Function<WireReader, T> readItem) {
        return bool() ? readItem.apply(this) : null;
    }

    public <T> T choice(List<T> choices) {
        int ordinal = u8();
        require(ordinal < choices.size(), "unknown choice");
        return choices.get(ordinal);
    }

    public boolean hasMore() {
        return position < end;
    }

    void copyTo(byte[] into, int at, int length) {
        copy(position, into, at, length);
        position += length;
    }

    /** Refuses input that has fewer bytes left. */
    public void need(int bytes) {
        require(bytes >= 0 && bytes <= end - position, "truncated");
    }
}
