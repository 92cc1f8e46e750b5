package dev.hawser.storage.index;

import dev.hawser.storage.disk.Checksums;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.OutputBuffer;
import java.io.IOException;
import java.util.Arrays;

/** Writes one section of an index file from rows that arrive in order. */
final class SectionWriter implements TableBuilder.Sink {
    final Section section;
    private final TableLayout layout;
    private final long seed;
    private final long buckets;
    private final OutputBuffer bucketsOut;
    private final OutputBuffer rowsOut;
    /** The open bucket's filter, and then its first row. */
    private final long[] bucketWords = new long[TableLayout.FILTER_WORDS + 1];
    /** The last row, which may yet absorb the next. */
    private final long[] held;
    private boolean holds;
    private long bucket;
    private long rows;
    private long groupCheck;

    SectionWriter(Disk.Output output, TableLayout layout, Section section, long secret) {
        this.layout = layout;
        this.section = section;
        held = new long[section.words];
        seed = layout.seed(secret);
        buckets = layout.buckets(section);
        long rowsAt = layout.rowsAt(section);
        bucketsOut = new OutputBuffer(output, layout.bucketsAt(section), rowsAt - layout.bucketsAt(section));
        rowsOut = new OutputBuffer(output, rowsAt, layout.endOf(section) - rowsAt);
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
        long check = rows % TableLayout.GROUP_ROWS == 0 ? seed + rowsOut.position() : groupCheck;
        for (int word = 0; word < section.words; word++) {
            rowsOut.put(words[at + word]);
            check = Checksums.fold(check, words[at + word]);
        }
        groupCheck = check;
        if (++rows % TableLayout.GROUP_ROWS == 0) {
            rowsOut.put(check);
        }
    }

    private void closeBucketsBefore(long next) throws IOException {
        for (; bucket < next; bucket++) {
            long check = seed + bucketsOut.position();
            for (long word : bucketWords) {
                bucketsOut.put(word);
                check = Checksums.fold(check, word);
            }
            bucketsOut.put(check);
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
