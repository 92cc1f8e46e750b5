package dev.hawser.wire;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link WireWriter} wrote, from bytes that may be hostile: every method returns a copy or throws
 * {@link MalformedException}, and none allocates by a length that the input does not back.
 */
public final class WireReader {
    /** Leaves room to add to any number read without overflow. */
    public static final long MAX_NUMBER = (1L << 62) - 1;

    private final ByteBuffer buffer;

    public WireReader(ByteBuffer buffer) {
        this.buffer = buffer;
    }

    public WireReader(byte[] bytes) {
        this(ByteBuffer.wrap(bytes));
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
        return buffer.get() & 0xff;
    }

    public boolean bool() {
        int value = u8();
        require(value <= 1, "not a boolean");
        return value == 1;
    }

    public long i64() {
        need(Long.BYTES);
        return buffer.getLong();
    }

    public long number() {
        long value = 0;
        for (int shift = 0; shift < 63; shift += 7) {
            int next = u8();
            value |= (long) (next & 0x7f) << shift;
            if (next < 0x80) {
                require(next != 0 || shift == 0, "padded number");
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
        buffer.get(bytes);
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
        int start = position();
        int left = smallNumber();
        long bits = 0;
        for (; left >= Long.BYTES; left -= Long.BYTES) {
            bits |= i64();
        }
        for (; left > 0; left--) {
            bits |= u8();
        }
        if ((bits & 0x8080808080808080L) != 0) {
            buffer.position(start);
            string();
        }
    }

    public void skip(int length) {
        need(length);
        buffer.position(buffer.position() + length);
    }

    /** Reads a four-byte length, and lets nothing past it be read until the result is passed to {@link #endSized}. */
    public int beginSized() {
        need(Integer.BYTES);
        int length = buffer.getInt();
        require(length >= 0 && length <= buffer.remaining(), "truncated");
        int outerLimit = buffer.limit();
        buffer.limit(buffer.position() + length);
        return outerLimit;
    }

    /** Passes over what is left of the sized part. */
    public void endSized(int outerLimit) {
        buffer.position(buffer.limit()).limit(outerLimit);
    }

    public int position() {
        return buffer.position();
    }

    /** Copies what has been read or skipped since an earlier {@link #position()}. */
    public byte[] copySince(int start) {
        byte[] bytes = new byte[buffer.position() - start];
        buffer.get(start, bytes);
        return bytes;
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

    public <T> List<T> list(int limit, Function<WireReader, T> readItem) {
        int count = smallNumber();
        require(count <= limit && count <= buffer.remaining(), "list too long");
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
        return buffer.hasRemaining();
    }

    void copyTo(byte[] into, int at, int length) {
        buffer.get(into, at, length);
    }

    /** Refuses input that has fewer bytes left. */
    public void need(int bytes) {
        require(bytes <= buffer.remaining(), "truncated");
    }
}
