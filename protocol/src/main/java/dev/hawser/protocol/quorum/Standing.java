package dev.hawser.protocol.quorum;

import java.util.List;

/** How far a replica can answer for its own past. */
public enum Standing {
    /** Its disk was empty or damaged, and it has not caught up since. */
    BLANK,
    /** It has started, and cannot tell whether its disk is an old copy. */
    UNSURE,
    /** An operator has signed that this boot's disk was not restored. */
    VOUCHED,
    /** It holds a committed entry that admits its nonce, and so all that it could have forgotten. */
    SURE;

    static final List<Standing> ALL = List.of(values());
}
