package dev.hawser.storage.index;

import java.util.Arrays;

/** Which rows a merge must keep: those of live replicas, but for their trimmed entries. */
public final class LiveRows {
    /** Where a row of {@link Section#OLD_SLOTS}, which does not show its index, has its record's address. */
    private static final int ADDRESS_WORD = 8;
    /** In place of the last trimmed index. */
    private static final long DROPPED = Long.MAX_VALUE;

    /** By incarnation. */
    private final long[] trimmed;
    private final long[] firstAddress;
    private final boolean keepsOldNames;
    private int untrimmed;

    /** Incarnations from this one on are live, and others only once they are added. */
    public LiveRows(int nextIncarnation, Backlog backlog) {
        trimmed = new long[nextIncarnation];
        firstAddress = new long[nextIncarnation];
        Arrays.fill(trimmed, DROPPED);
        keepsOldNames = !backlog.ranges().isEmpty();
    }

    public void add(int incarnation, long trimmedIndex, long address) {
        trimmed[incarnation] = trimmedIndex;
        firstAddress[incarnation] = trimmedIndex > 0 ? address : 0;
        untrimmed += trimmedIndex == 0 ? 1 : 0;
    }

    /** Incarnations count from 1. */
    boolean isAnyDead() {
        return untrimmed < trimmed.length - 1;
    }

    boolean test(Section section, long[] rows, int at) {
        long last = rows[at + section.words - 1];
        return switch (section) {
            // A base has the name of a stream whose first entry is trimmed.
            case IDS, VERSIONS, HEADS, NAMES -> isLive(last);
            case POSITIONS -> isLive(Keys.placeOf(rows[at]));
            case STRETCHES -> isLive(Keys.placeOf(rows[at] | (last & Keys.STRETCH_MASK)));
            case TENANTS -> rows[at + TenantRows.LAST_INDEX] > trimmed((int) rows[at + 1]);
            case OLD_VERSIONS, OLD_EVENTS -> last > trimmed((int) rows[at + 1]);
            case OLD_NAMES -> keepsOldNames && trimmed((int) rows[at + 1]) != DROPPED;
            case OLD_SLOTS ->
                trimmed((int) rows[at + 1]) != DROPPED && rows[at + ADDRESS_WORD] >= firstAddress[(int) rows[at + 1]];
        };
    }

    /** A live row may sum up trimmed entries too, whose times it must not keep. */
    void forgetTrimmed(Section section, long[] rows, int at) {
        if (section == Section.TENANTS && rows[at + TenantRows.FIRST_INDEX] <= trimmed((int) rows[at + 1])) {
            rows[at + TenantRows.LEAST_TIME] = Long.MIN_VALUE;
            rows[at + TenantRows.GREATEST_TIME] = Long.MAX_VALUE;
        }
    }

    private boolean isLive(long place) {
        long through = trimmed(Keys.incarnation(place));
        return through == 0 || (through != DROPPED && Keys.index(place, through) > through);
    }

    private long trimmed(int incarnation) {
        return incarnation < trimmed.length ? trimmed[incarnation] : 0;
    }
}
