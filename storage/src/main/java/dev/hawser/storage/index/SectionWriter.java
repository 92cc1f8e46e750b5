package dev.hawser.storage.index;

import java.io.IOException;
import java.util.Arrays;

/** Writes one section of an index file from rows that arrive in order. */
final class SectionWriter implements TableBuilder.Sink {
    final Section section;
    private final TableLayout layout;
    private final long buckets;
    private final CheckedOutput bucketsOut;
    private final CheckedOutput rowsOut;
    /** The open bucket's filter, and then its first row. */
    private final long[] bucketWords = new long[TableLayout.FILTER_WORDS + 1];
    /** The last row, which may yet absorb the next. */
    private final long[] held;
    private boolean holds;
    private long bucket;
    private long rows;

    SectionWriter(Parity.Writer output, TableLayout layout, Section section, long secret) {
        this.layout = layout;
        this.section = section;
        held = new long[section.words];
        long seed = layout.seed(secret);
        buckets = layout.buckets(section);
        long rowsAt = layout.rowsAt(section);
        bucketsOut = new CheckedOutput(output, layout.bucketsAt(section), rowsAt, seed, bucketWords.length);
        rowsOut = new CheckedOutput(output, rowsAt, layout.endOf(section), seed,
                TableLayout.GROUP_ROWS * section.words);
    }

    @Override
    public void add(long[] words, int at) throws IOException {
        if (!section.absorbs()) {
            put(words, at);
        } else if (!holds || held[0] != words[at] || !section.absorb(held, words, at)) {
            putHeld();
            System.arraycopy(words, at, held, 0, held.length);
            holds = true;
        }
    }

    private void putHeld() throws IOException {
        if (holds) {
            put(held, 0);
        }
    }

    private void put(long[] words, int at) throws IOException {
        closeBucketsBefore(TableLayout.bucketOf(words[at], buckets));
        long hash = section.filterHash(words[at]);
        for (int word = 0; word < TableLayout.FILTER_WORDS; word++) {
            bucketWords[word] |= TableLayout.filterBit(hash, word);
        }
        putRow(words, at);
    }

    private void putRow(long[] words, int at) throws IOException {
        int to = rowsOut.at() + (int) (rows & (TableLayout.GROUP_ROWS - 1)) * section.words;
        section.copy(words, at, rowsOut.words, to);
        if (++rows % TableLayout.GROUP_ROWS == 0) {
            rowsOut.endGroup();
        }
    }

    private void closeBucketsBefore(long next) throws IOException {
        for (; bucket < next; bucket++) {
            System.arraycopy(bucketWords, 0, bucketsOut.words, bucketsOut.at(), bucketWords.length);
            bucketsOut.endGroup();
            Arrays.fill(bucketWords, 0);
            bucketWords[TableLayout.FILTER_WORDS] = rows;
        }
    }

    /** Also notes the number of rows in the layout. */
    void finish() throws IOException {
        putHeld();
        layout.rows()[layout.kind().place(section)] = rows;
        closeBucketsBefore(buckets + 1);
        while (rows % TableLayout.GROUP_ROWS != 0) {
            putRow(new long[section.words], 0);
        }
        bucketsOut.flush();
        rowsOut.flush();
    }
}
