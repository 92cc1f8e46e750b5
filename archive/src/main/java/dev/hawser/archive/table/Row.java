package dev.hawser.archive.table;

import java.util.Arrays;

/** Rows sort by their keys' bytes, unsigned. Nobody changes either array. */
@SuppressWarnings("ArrayRecordComponent") // rows are compared only by their keys
public record Row(byte[] key, byte[] value) implements Comparable<Row> {
    @Override
    public int compareTo(Row other) {
        return Arrays.compareUnsigned(key, other.key);
    }
}
