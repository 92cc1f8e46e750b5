package dev.hawser.directory.accounts;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** A list of rows of so many numbers, outside the heap, for what grows with every order. One thread adds; any thread reads. */
public final class WordRows {
    private static final int CHUNK_ROWS = 512;

    private final int rowBytes;
    private final List<ByteBuffer> chunks = new CopyOnWriteArrayList<>();
    private final AtomicInteger size = new AtomicInteger();

    public WordRows(int words) {
        rowBytes = words * Long.BYTES;
    }

    public void add(long... words) {
        int row = size.get();
        if (row % CHUNK_ROWS == 0) {
            chunks.add(ByteBuffer.allocateDirect(CHUNK_ROWS * rowBytes).order(ByteOrder.nativeOrder()));
        }
        write(row, words);
        size.incrementAndGet();
    }

    /** Any rows that are missing before it are zeros. Only for a list that no other thread reads. */
    public void set(int row, long... words) {
        while (size.get() <= row) {
            add();
        }
        write(row, words);
    }

    private void write(int row, long[] words) {
        for (int word = 0; word < words.length; word++) {
            chunks.get(row / CHUNK_ROWS).putLong(offset(row, word), words[word]);
        }
    }

    public long get(int row, int word) {
        return chunks.get(Objects.checkIndex(row, size.get()) / CHUNK_ROWS).getLong(offset(row, word));
    }

    public int size() {
        return size.get();
    }

    private int offset(int row, int word) {
        return row % CHUNK_ROWS * rowBytes + word * Long.BYTES;
    }
}
