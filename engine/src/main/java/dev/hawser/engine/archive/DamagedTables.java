package dev.hawser.engine.archive;

/**
 * Lets a leader go on archiving past a table of the index that the store has spoilt and nobody can make again. Each time
 * that a merge keeps failing, its oldest table is left as it is. For one cut at a time.
 */
final class DamagedTables {
    static final String ALARM = "the archive's index is damaged where no node can write it again. New events are still"
            + " archived, but some old ones cannot be read; `archive verify` names the objects";
    /** Time for {@link LostObjects} to mend it. */
    private static final int TRIES = 3;
    /** A store that spoils every table must not make the base outgrow its limit. */
    private static final int MOST_TABLES = 256;

    /** After so many volumes it tries the tables again, which may have been put back. */
    private static final int CUTS = 8;

    private volatile long unmergedThrough;
    private int cuts;
    private long failedAt;
    private int failures;
    private boolean isSweeping;

    /** Each sweep tries them again too, since it may be the one that has to write the index anew. */
    long unmergedThrough(boolean sweeps) {
        if (sweeps && !isSweeping) {
            isSweeping = true;
            unmergedThrough = 0;
        }
        return unmergedThrough;
    }

    /** Takes the last index of the merge's oldest table. */
    void mergeFailed(long oldest, int tables) {
        failures = oldest == failedAt ? failures + 1 : 1;
        failedAt = oldest;
        if (failures >= TRIES && tables < MOST_TABLES) {
            unmergedThrough = Math.max(unmergedThrough, oldest);
            cuts = 0;
        }
    }

    void cutSucceeded() {
        failures = 0;
        isSweeping = false;
        cuts = unmergedThrough == 0 ? 0 : cuts + 1;
        unmergedThrough = cuts == CUTS ? 0 : unmergedThrough;
    }
}
