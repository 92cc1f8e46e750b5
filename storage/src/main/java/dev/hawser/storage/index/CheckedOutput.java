package dev.hawser.storage.index;

import dev.hawser.storage.disk.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Writes one region of an index file from start to end, as groups of words that are each followed by their check. */
final class CheckedOutput {
    private static final int MOST_BYTES = 64 << 10;

    /** The open group is to be put here, from {@link #at} on. */
    final long[] words;
    private final Parity.Writer output;
    private final ByteBuffer bytes;
    private final long from;
    private final long seed;
    private final int groupWords;
    private long offset;
    private int at;

    CheckedOutput(Parity.Writer output, long from, long end, long seed, int groupWords) {
        this.output = output;
        this.seed = seed;
        this.groupWords = groupWords;
        this.from = from;
        offset = from;
        int stride = groupWords + 1;
        words = new long[((int) Math.min(end - from, MOST_BYTES) / Long.BYTES / stride / 2 + 1) * 2 * stride];
        bytes = ByteBuffer.allocate(words.length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    }

    int at() {
        return at;
    }

    void endGroup() throws IOException {
        at += groupWords + 1;
        if (at == words.length) {
            flush();
        }
    }

    void flush() throws IOException {
        int stride = groupWords + 1;
        // Two at a time, since each step of a check waits for the last.
        for (int group = 0; group < at; group += 2 * stride) {
            long check = seed + offset + (long) group * Long.BYTES;
            long nextCheck = check + (long) stride * Long.BYTES;
            for (int word = group; word < group + groupWords; word++) {
                check = Checksums.fold(check, words[word]);
                nextCheck = Checksums.fold(nextCheck, words[word + stride]);
            }
            words[group + groupWords] = check;
            words[group + groupWords + stride] = nextCheck;
        }
        output.write(from, offset, words, at, bytes);
        offset += (long) at * Long.BYTES;
        at = 0;
    }
}
