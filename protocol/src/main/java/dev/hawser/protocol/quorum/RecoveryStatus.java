package dev.hawser.protocol.quorum;

import java.util.List;

/** How far a replica can answer for its own past. */
public enum RecoveryStatus {
    /** Its disk was empty or damaged, and it has not caught up since. */
    EMPTY,
    /** It has started, and cannot tell whether its disk is an old copy. */
    UNVERIFIED,
    /** An operator has signed that this boot's disk was not restored, or has made it a founder of a new history. */
    VOUCHED,
    /** It holds a committed entry that seats its incarnation id, and so all that it could have forgotten. */
    RECOVERED;

    static final List<RecoveryStatus> ALL = List.of(values());
}
