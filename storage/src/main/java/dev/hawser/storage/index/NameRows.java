package dev.hawser.storage.index;

import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;

/**
 * Streams' names as index rows, which sort as the names do. A row holds up to {@value #PART_BYTES} bytes of a name,
 * under a key for the tenant and the bytes before them. So the rows make a trie, and nearly every name is one row.
 */
final class NameRows {
    static final int WORDS = Section.NAMES.keyWords;
    static final Comparator<long[]> ORDER = Arrays::compare;
    private static final int PART_BYTES = 47;
    /** In a row's last byte, in place of its part's length. */
    private static final int CONTINUED = PART_BYTES + 1;

    private NameRows() {}

    static int count(int nameBytes) {
        return Math.max(1, Math.ceilDiv(nameBytes, PART_BYTES));
    }

    /** Writes the rows of one name end to end, without an incarnation. */
    static void write(Id128 tenantId, byte[] bytes, int from, int end, long[] into, int to) {
        writeRow(tenantId, bytes, from, end, into, to);
        if (end - from > PART_BYTES) {
            write(child(tenantId, Arrays.copyOfRange(bytes, from, from + PART_BYTES)), bytes, from + PART_BYTES, end,
                    into, to + WORDS);
        }
    }

    /** The row, under a node of the trie, for what the name has from an offset on. */
    static long[] row(Id128 node, int incarnation, byte[] name, int from) {
        long[] row = new long[WORDS];
        writeRow(node, name, from, name.length, row, 0);
        row[1] = Keys.second(row[1], incarnation);
        return row;
    }

    private static void writeRow(Id128 node, byte[] bytes, int from, int end, long[] into, int to) {
        into[to] = node.high();
        into[to + 1] = node.low();
        int last = Math.min(end, from + PART_BYTES);
        for (int word = 2, at = from; word < WORDS; word++) {
            long value = 0;
            for (int shift = Long.SIZE - Byte.SIZE; shift >= 0 && at < last; shift -= Byte.SIZE) {
                value |= (bytes[at++] & 0xffL) << shift;
            }
            // Words are compared with their signs, and bytes without.
            into[to + word] = value ^ Long.MIN_VALUE;
        }
        into[to + WORDS - 1] |= Math.min(end - from, CONTINUED);
    }

    /** The least key above a row's. */
    static long[] successor(long[] row) {
        long[] next = row.clone();
        next[WORDS - 1]++;
        return next;
    }

    static boolean isContinued(long[] row) {
        return (byte) row[WORDS - 1] == CONTINUED;
    }

    static byte[] part(long[] row) {
        ByteBuffer part = ByteBuffer.allocate(PART_BYTES + 1);
        for (int word = 2; word < WORDS; word++) {
            part.putLong(row[word] ^ Long.MIN_VALUE);
        }
        return Arrays.copyOf(part.array(), Math.min(part.get(PART_BYTES), PART_BYTES));
    }

    /** The node under which the names that go on from a part have their next rows. */
    static Id128 child(Id128 node, byte[] part) {
        return Id128.of(Sha256.of(node.write(Domain.NAME_PART.begin()).raw(part)));
    }
}
