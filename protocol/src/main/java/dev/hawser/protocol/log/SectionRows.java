package dev.hawser.protocol.log;

import dev.hawser.protocol.ids.Id128;
import java.util.Arrays;

/** What the gate and the index need of each section of a {@link Block}, in the order of its entries. */
final class SectionRows {
    private static final int STREAM_AT = 0;
    private static final int FIRST_VERSION = 1;
    private static final int END_EVENT = 2;
    private static final int STREAM_KEY = 3;
    private static final int STREAM_END = 5;
    private static final int DATA_BYTES = 6;
    private static final int WORDS = 7;

    private long[] rows;
    /** Two words for each event. */
    private long[] eventKeys;
    private int size;
    private int events;

    SectionRows(int expected) {
        rows = new long[expected * WORDS];
        eventKeys = new long[expected * 2];
    }

    /** Its events must be added next. */
    void add(BodyLayout layout, int section, long keyHigh, long keyLow) {
        int row = size++ * WORDS;
        if (row == rows.length) {
            rows = Arrays.copyOf(rows, 2 * row);
        }
        rows[row + STREAM_AT] = layout.streamAt(section);
        rows[row + STREAM_END] = layout.streamEnd(section);
        rows[row + DATA_BYTES] = layout.dataBytes(section);
        rows[row + FIRST_VERSION] = layout.firstVersion(section);
        rows[row + END_EVENT] = events;
        rows[row + STREAM_KEY] = keyHigh;
        rows[row + STREAM_KEY + 1] = keyLow;
    }

    void addEvent(long keyHigh, long keyLow) {
        int at = 2 * events++;
        if (at == eventKeys.length) {
            eventKeys = Arrays.copyOf(eventKeys, 2 * at);
        }
        eventKeys[at] = keyHigh;
        eventKeys[at + 1] = keyLow;
        rows[(size - 1) * WORDS + END_EVENT] = events;
    }

    int size() {
        return size;
    }

    int streamAt(int section) {
        return (int) rows[section * WORDS + STREAM_AT];
    }

    int streamEnd(int section) {
        return (int) rows[section * WORDS + STREAM_END];
    }

    int dataBytes(int section) {
        return (int) rows[section * WORDS + DATA_BYTES];
    }

    void copyStreamKey(int section, long[] to, int at) {
        to[at] = rows[section * WORDS + STREAM_KEY];
        to[at + 1] = rows[section * WORDS + STREAM_KEY + 1];
    }

    long firstVersion(int section) {
        return rows[section * WORDS + FIRST_VERSION];
    }

    Id128 streamKey(int section) {
        return new Id128(rows[section * WORDS + STREAM_KEY], rows[section * WORDS + STREAM_KEY + 1]);
    }

    /** Of the sections from {@code from} to just before {@code to}. */
    int events(int from, int to) {
        return eventsBefore(to) - eventsBefore(from);
    }

    void copyEventKeys(int section, long[] to, int at) {
        System.arraycopy(eventKeys, 2 * eventsBefore(section), to, at, 2 * events(section, section + 1));
    }

    private int eventsBefore(int section) {
        return section == 0 ? 0 : (int) rows[(section - 1) * WORDS + END_EVENT];
    }
}
