package dev.hawser.storage.index;

import dev.hawser.storage.disk.Disk;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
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
    private final MemorySegment bytes;
    private final long start;
    private final int lineBytes;
    private final long stripeBytes;

    Parity(Disk disk, TableLayout layout, MemorySegment bytes) {
        this.disk = disk;
        this.bytes = bytes;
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

    /** Sums a file's words as they are written. What is never written is zeros, and so is its parity. */
    static final class Writer {
        private final Disk.Output output;
        private final long start;
        private final int lineBytes;
        private final long stripeBytes;
        private final NavigableMap<Long, long[]> openStripes = new TreeMap<>();

        Writer(Disk.Output output, TableLayout layout) {
            this.output = output;
            start = layout.sectionBytes();
            lineBytes = lineBytes(start);
            stripeBytes = (long) LINES * lineBytes;
        }

        /** Writes the next words of a region that is being filled from {@code regionStart} on. */
        void write(long regionStart, long offset, long[] words, int count, ByteBuffer scratch) throws IOException {
            scratch.clear().asLongBuffer().put(words, 0, count);
            output.write(offset, scratch.limit(count * Long.BYTES));
            long at = offset;
            for (int done = 0; done < count;) {
                long[] sum = openStripes.computeIfAbsent(at / stripeBytes, _ -> new long[lineBytes / Long.BYTES]);
                int column = (int) (at % lineBytes) / Long.BYTES;
                int length = Math.min(count - done, sum.length - column);
                for (int word = 0; word < length; word++) {
                    sum[column + word] ^= words[done + word];
                }
                done += length;
                at += (long) length * Long.BYTES;
            }
            // The region's first stripe may have other regions' words.
            close(openStripes.subMap(regionStart / stripeBytes, false, at / stripeBytes, false));
        }

        void finish() throws IOException {
            close(openStripes);
        }

        private void close(Map<Long, long[]> stripes) throws IOException {
            for (Map.Entry<Long, long[]> stripe : stripes.entrySet()) {
                long[] sum = stripe.getValue();
                output.write(start + stripe.getKey() * lineBytes, words(sum.length, word -> sum[(int) word]));
            }
            stripes.clear();
        }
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
