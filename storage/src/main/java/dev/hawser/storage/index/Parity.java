package dev.hawser.storage.index;

import dev.hawser.storage.disk.Disk;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;

/**
 * The end of an index file, from which a damaged part is made again without the log. The sections are cut into stripes
 * of 64 lines, and each stripe has one more line that is their XOR. The rows' own checks say which words are bad.
 */
final class Parity {
    private static final int LINES = 64;
    /** Holds the largest part that has a check. */
    private static final int LEAST_LINE_BYTES = 512;
    /** Holds a lost disk block, with the rows that straddle its ends. */
    private static final int MOST_LINE_BYTES = 8192;

    private final Disk disk;
    private final String file;
    private final Disk.Mapping mapping;
    private final MemorySegment bytes;
    private final long start;
    private final int lineBytes;
    private final long stripeBytes;

    Parity(Disk disk, TableLayout layout, Disk.Mapping mapping) {
        this.disk = disk;
        this.mapping = mapping;
        bytes = mapping.bytes();
        file = layout.name();
        start = layout.sectionBytes();
        lineBytes = lineBytes(start);
        stripeBytes = (long) LINES * lineBytes;
    }

    private static int lineBytes(long sectionBytes) {
        return Integer.highestOneBit(Math.clamp(sectionBytes / LINES, LEAST_LINE_BYTES, MOST_LINE_BYTES));
    }

    static long bytesFor(long sectionBytes) {
        long line = lineBytes(sectionBytes);
        return Math.ceilDiv(sectionBytes, LINES * line) * line;
    }

    long stripes() {
        return Math.ceilDiv(start, stripeBytes);
    }

    /** It goes line by line, since the words of one column all compete for one set of the processor's cache. */
    void write(long stripe, Disk.Output output) throws IOException {
        long[] sum = new long[lineBytes / Long.BYTES];
        long[] line = new long[sum.length];
        long end = Math.min(start, (stripe + 1) * stripeBytes);
        mapping.fetch(stripe * stripeBytes, end - stripe * stripeBytes);
        for (long at = stripe * stripeBytes; at < end; at += lineBytes) {
            int count = (int) Math.min(lineBytes, end - at) / Long.BYTES;
            MemorySegment.copy(bytes, TableSection.WORD, at, line, 0, count);
            for (int word = 0; word < count; word++) {
                sum[word] ^= line[word];
            }
        }
        output.write(start + stripe * lineBytes, words(sum.length, word -> sum[(int) word]));
    }

    /** Rewrites some words from the rest of their stripes, unless another thread has, and says if they now pass. */
    synchronized boolean mend(long at, int count, BooleanSupplier isSound) {
        if (!isSound.getAsBoolean()) {
            ByteBuffer mended = words(count, word -> word(at + word * Long.BYTES) ^ imbalance(at + word * Long.BYTES));
            // It needs no sync: if the write is lost, the same words are mended again.
            try (Disk.Output output = disk.open(file, Disk.Access.CACHED)) {
                output.write(at, mended);
            } catch (IOException e) {
                return false;
            }
        }
        return isSound.getAsBoolean();
    }

    /** The XOR of a word, those at its place in the stripe's other lines, and their parity. Zero if all are sound. */
    private long imbalance(long at) {
        long stripe = at / stripeBytes;
        long column = at % lineBytes;
        long sum = word(start + stripe * lineBytes + column);
        long end = Math.min(start, (stripe + 1) * stripeBytes);
        for (long each = stripe * stripeBytes + column; each < end; each += lineBytes) {
            sum ^= word(each);
        }
        return sum;
    }

    private static ByteBuffer words(int count, LongUnaryOperator word) {
        ByteBuffer buffer = ByteBuffer.allocate(count * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (int i = 0; i < count; i++) {
            buffer.putLong(word.applyAsLong(i));
        }
        return buffer.flip();
    }

    private long word(long at) {
        return bytes.get(TableSection.WORD, at);
    }
}
