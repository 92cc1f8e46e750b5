package dev.hawser.archive.table;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowBufferTest {
    /** The order is part of the format. Keys of so few kinds of byte repeat, and begin with one another. */
    @Test
    void sortsAsAStableSortOfRowsDoes() {
        SplittableRandom random = new SplittableRandom(1);
        RowBuffer buffer = new RowBuffer();
        for (int count : new int[]{0, 1, 32, 33, 20_000, 500}) {
            List<Row> rows = IntStream.range(0, count).mapToObj(number -> {
                byte[] key = new byte[random.nextInt(14)];
                IntStream.range(0, key.length).forEach(at -> key[at] = (byte) random.nextInt(-1, 2));
                return new Row(key, ByteBuffer.allocate(Integer.BYTES).putInt(number).array());
            }).toList();
            buffer.clear();
            rows.forEach(buffer::add);
            List<Row> sorted = buffer.sorted();
            List<Row> expected = rows.stream().sorted().toList();
            assertEquals(count, sorted.size());
            for (int place = 0; place < count; place++) {
                assertArrayEquals(expected.get(place).key(), sorted.get(place).key());
                assertArrayEquals(expected.get(place).value(), sorted.get(place).value());
            }
        }
    }
}
