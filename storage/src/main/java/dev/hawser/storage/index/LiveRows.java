package dev.hawser.storage.index;

import java.util.BitSet;

/** Which rows a merge must keep: those of live replicas, but for their trimmed entries. */
public final class LiveRows {
    /** Where a row of {@link Section#SLOTS}, which does not show its index, has its record's address. */
    private static final int ADDRESS_WORD = 8;

    private final int nextIncarnation;
    private final BitSet live = new BitSet();
    /** By incarnation. Empty unless something is trimmed. */
    private long[] trimmed = {};
    private long[] firstAddress = {};

    /** Incarnations from this one on are live, and others only once they are added. */
    public LiveRows(int nextIncarnation) {
        this.nextIncarnation = nextIncarnation;
    }

    public void add(int incarnation, long trimmedIndex, long address) {
        live.set(incarnation);
        if (trimmedIndex > 0) {
            if (!isAnyTrimmed()) {
                trimmed = new long[nextIncarnation];
                firstAddress = new long[nextIncarnation];
            }
            trimmed[incarnation] = trimmedIndex;
            firstAddress[incarnation] = address;
        }
    }

    boolean isAnyTrimmed() {
        return trimmed.length > 0;
    }

    boolean test(Section section, long[] rows, int at) {
        int incarnation = (int) rows[at + 1];
        if (incarnation >= nextIncarnation) {
            return true;
        } else if (!live.get(incarnation)) {
            return false;
        } else if (incarnation >= trimmed.length) {
            return true;
        }
        return switch (section) {
            case SLOTS -> rows[at + ADDRESS_WORD] >= firstAddress[incarnation];
            case VERSIONS, EVENTS -> rows[at + section.words - 1] > trimmed[incarnation];
            case NAMES -> true;
        };
    }
}
