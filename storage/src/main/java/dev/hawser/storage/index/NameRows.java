package dev.hawser.storage.index;

import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;

/**
 * Streams' names as index rows, which sort as the names do. A row holds up to {@value #PART_BYTES} bytes of a name,
 * under a key for the tenant and the bytes before them. So the rows make a trie, and nearly every name is one row.
 */
final class NameRows {
    static final long[] NONE = {};
    static final int WORDS = Section.NAMES.words;
    static final Comparator<long[]> ORDER = Arrays::compare;
    private static final int PART_BYTES = 47;
    /** In a row's last byte, in place of its part's length. */
    private static final int CONTINUED = PART_BYTES + 1;

    private NameRows() {}

    /** The rows of one name, end to end, without an incarnation. */
    static long[] of(Id128 tenantId, String stream) {
        byte[] name = stream.getBytes(StandardCharsets.UTF_8);
        long[] rows = new long[Math.max(1, Math.ceilDiv(name.length, PART_BYTES)) * WORDS];
        Id128 node = tenantId;
        for (int at = 0, from = 0; at < rows.length; at += WORDS, from += PART_BYTES) {
            long[] row = row(node, 0, name, from);
            System.arraycopy(row, 0, rows, at, WORDS);
            node = isContinued(row) ? child(node, part(row)) : node;
        }
        return rows;
    }

    /** The row, under a node of the trie, for what the name has from an offset on. */
    static long[] row(Id128 node, int incarnation, byte[] name, int from) {
        int left = name.length - from;
        ByteBuffer part = ByteBuffer.allocate(PART_BYTES + 1).put(name, from, Math.min(left, PART_BYTES))
                .put(PART_BYTES, (byte) Math.min(left, CONTINUED)).rewind();
        long[] row = new long[WORDS];
        row[0] = node.high();
        row[1] = Section.secondWord(node.low(), incarnation);
        for (int word = 2; word < WORDS; word++) {
            // Words are compared with their signs, and bytes without.
            row[word] = part.getLong() ^ Long.MIN_VALUE;
        }
        return row;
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
