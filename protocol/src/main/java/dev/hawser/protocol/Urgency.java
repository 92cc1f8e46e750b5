package dev.hawser.protocol;

/** Why a piece of background work is done, most urgent first. Peers name these by their ordinals. */
public enum Urgency {
    /** Appends wait for it, so it waits for nothing. */
    BLOCKING,
    /** Writing and merging index files, which everything that is stored adds to. */
    INDEX,
    /** Copying to a shard that is short of copies, and repairing damage. */
    REDUNDANCY,
    /** Copying a shard that has all its copies. */
    MOVE,
    /** Giving space back, and scrubbing. */
    UPKEEP,
    /** Archiving that has fallen behind. It is as urgent as {@link #INDEX}, and last only so that no ordinal changed. */
    ARCHIVE;

    /** Whether all that is stored adds to it, so that it would only grow if it gave way to callers. */
    public boolean mustKeepPace() {
        return this == BLOCKING || this == INDEX || this == ARCHIVE;
    }
}
