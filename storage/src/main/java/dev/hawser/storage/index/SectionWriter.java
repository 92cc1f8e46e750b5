package dev.hawser.storage.index;

import dev.hawser.storage.disk.Checksums;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.OutputBuffer;
import java.io.IOException;
import java.util.Arrays;

/** Writes one section of an index file from rows that arrive in order. */
final class SectionWriter {
    private final TableLayout layout;
    private final Section section;
    private final long seed;
    private final long buckets;
    private final OutputBuffer bucketsOut;
    private final OutputBuffer rowsOut;
    /** The open bucket's filter, and then its first row. */
    private final long[] bucketWords = new long[TableLayout.FILTER_WORDS + 1];
    private long bucket;
    private long rows;
    private long groupCheck;

    SectionWriter(Disk.Output output, TableLayout layout, Section section, long secret) {
        this.layout = layout;
        this.section = section;
        seed = layout.seed(secret);
        buckets = layout.buckets(section);
        long rowsAt = layout.rowsAt(section);
        bucketsOut = new OutputBuffer(output, layout.bucketsAt(section), rowsAt - layout.bucketsAt(section));
        rowsOut = new OutputBuffer(output, rowsAt, layout.endOf(section) - rowsAt);
    }

    void add(long[] words, int at) throws IOException {
        closeBucketsBefore(TableLayout.bucketOf(words[at], buckets));
        for (int word = 0; word < TableLayout.FILTER_WORDS; word++) {
            bucketWords[word] |= TableLayout.filterBit(words[at], word);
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
        layout.rows()[section.ordinal()] = rows;
        closeBucketsBefore(buckets + 1);
        while (rows % TableLayout.GROUP_ROWS != 0) {
            putRow(new long[section.words], 0);
        }
        bucketsOut.flush();
        rowsOut.flush();
    }
}
