package dev.hawser.storage.index;

import java.util.Arrays;
import java.util.List;

/** Counts the live rows of some tables in short steps, so that what replaces them needs room for no others. */
final class LiveCount {
    /** A one-core node frees arrays of twice this size only in a full collection. */
    private static final int MOST_WORDS = 16 << 10;

    final List<IndexTable> tables;
    final LiveRows live;
    private final long[] rows = new long[Section.ALL.size()];
    /** Goes through each section of each table. */
    private int place;
    private long read;

    LiveCount(List<IndexTable> tables, LiveRows live) {
        this.tables = tables;
        this.live = live;
    }

    /** Reads about so many words, and returns whether all are counted. */
    boolean step(int words) {
        List<Section> sections = tables.getFirst().layout.kind().sections();
        for (long left = words; left > 0 && place < tables.size() * sections.size();) {
            Section section = sections.get(place % sections.size());
            TableSection source = tables.get(place / sections.size()).section(section);
            long[] groups = source
                    .roomForGroups(Math.ceilDiv(Math.min(words, MOST_WORDS), TableLayout.GROUP_ROWS * section.words));
            int count = source.readInOrder(read, groups);
            for (int row = 0; row < count; row++) {
                rows[section.ordinal()] += live.test(section, groups,
                        (int) TableLayout.rowOffset(row, section.words) / Long.BYTES) ? 1 : 0;
            }
            left -= (long) count * section.words;
            read += count;
            if (read == source.rows()) {
                place++;
                read = 0;
            }
        }
        return place == tables.size() * sections.size();
    }

    boolean foundAny() {
        return Arrays.stream(rows).sum() > 0;
    }

    long rows(Section section) {
        return rows[section.ordinal()];
    }
}
