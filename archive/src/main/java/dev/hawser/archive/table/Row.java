package dev.hawser.archive.table;

import dev.hawser.protocol.archive.PageRef;
import dev.hawser.wire.WireReader;
import java.util.Arrays;

/** Rows sort by their keys' bytes, unsigned. Nobody changes either array. */
@SuppressWarnings("ArrayRecordComponent") // rows are compared only by their keys
public record Row(byte[] key, byte[] value) implements Comparable<Row> {
    /** The page that its value begins with. */
    public PageRef page() {
        return PageRef.read(new WireReader(value));
    }

    @Override
    public int compareTo(Row other) {
        return Arrays.compareUnsigned(key, other.key);
    }
}
