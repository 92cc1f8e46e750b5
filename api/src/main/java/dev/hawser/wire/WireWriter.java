package dev.hawser.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Builds the one encoding used on the wire, on disk and under hashes. Fixed-width numbers are big-endian. */
public final class WireWriter {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private byte[] buffer;
    private int size;
    private @Nullable Consumer<WireWriter> drain;

    public WireWriter() {
        this(256);
    }

    public WireWriter(int capacity) {
        buffer = new byte[capacity];
    }

    /** Encodes in little memory: {@code drain} is given the writer with each piece in turn. Not for {@link #beginSized}. */
    public static void inPieces(Consumer<WireWriter> content, Consumer<WireWriter> drain) {
        WireWriter out = new WireWriter(8192);
        out.drain = drain;
        content.andThen(drain).accept(out);
    }

    public WireWriter u8(int value) {
        reserve(1);
        buffer[size++] = (byte) value;
        return this;
    }

    public WireWriter bool(boolean value) {
        return u8(value ? 1 : 0);
    }

    public WireWriter i64(long value) {
        reserve(Long.BYTES);
        LONGS.set(buffer, size, value);
        size += Long.BYTES;
        return this;
    }

    /** So many words of an array, each as {@link #i64} writes it. */
    public WireWriter words(long[] words, int from, int count) {
        reserve(count * Long.BYTES);
        for (int word = 0; word < count; word++) {
            LONGS.set(buffer, size + word * Long.BYTES, words[from + word]);
        }
        size += count * Long.BYTES;
        return this;
    }

    /** A non-negative number, seven bits a byte, low bits first. */
    public WireWriter number(long value) {
        if (value < 0) {
            throw new IllegalArgumentException("negative number " + value);
        }
        reserve(9);
        long rest = value;
        for (; rest >= 0x80; rest >>>= 7) {
            buffer[size++] = (byte) (rest | 0x80);
        }
        buffer[size++] = (byte) rest;
        return this;
    }

    /** Bytes whose length the reader already knows. */
    public WireWriter raw(byte[] bytes) {
        return raw(bytes, 0, bytes.length);
    }

    public WireWriter raw(byte[] bytes, int from, int length) {
        reserve(length);
        System.arraycopy(bytes, from, buffer, size, length);
        size += length;
        return this;
    }

    /** Moves the reader's next bytes here, with one copy. */
    public WireWriter raw(WireReader in, int length) {
        in.need(length);
        reserve(length);
        in.copyTo(buffer, size, length);
        size += length;
        return this;
    }

    public WireWriter bytes(byte[] bytes) {
        return number(bytes.length).raw(bytes);
    }

    public WireWriter string(String text) {
        return bytes(text.getBytes(StandardCharsets.UTF_8));
    }

    public <T> WireWriter list(List<T> items, BiConsumer<T, WireWriter> writeItem) {
        number(items.size());
        for (T item : items) {
            writeItem.accept(item, this);
        }
        return this;
    }

    public WireWriter numbers(List<Integer> numbers) {
        return list(numbers, (number, out) -> out.number(number));
    }

    public <T> WireWriter optional(@Nullable T item, BiConsumer<T, WireWriter> writeItem) {
        bool(item != null);
        if (item != null) {
            writeItem.accept(item, this);
        }
        return this;
    }

    /** Leaves four bytes for the length of what follows, so that it need not be copied. Pass the result to {@link #endSized}. */
    public int beginSized() {
        reserve(Integer.BYTES);
        size += Integer.BYTES;
        return size;
    }

    public WireWriter endSized(int start) {
        return endSized(start, 0);
    }

    /** The same, if so many more bytes will be put after these by someone else. */
    public WireWriter endSized(int start, int toFollow) {
        INTS.set(buffer, start - Integer.BYTES, size - start + toFollow);
        return this;
    }

    public int size() {
        return size;
    }

    /** The backing array, valid up to {@link #size()} and until the next write. */
    public byte[] array() {
        return buffer;
    }

    public byte[] toBytes() {
        return Arrays.copyOf(buffer, size);
    }

    public WireWriter reset() {
        size = 0;
        return this;
    }

    private void reserve(int bytes) {
        if (size + bytes > buffer.length) {
            makeRoom(bytes);
        }
    }

    private void makeRoom(int bytes) {
        if (drain != null) {
            drain.accept(this);
            size = 0;
        }
        if (size + bytes > buffer.length) {
            buffer = Arrays.copyOf(buffer, Math.max(size + bytes, buffer.length * 2));
        }
    }
}
