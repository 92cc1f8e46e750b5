package dev.hawser.api;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * What an append or a batch requires of its shard. A cluster takes one from level 5.
 *
 * @param history as {@link Reply.History#last} named it. In any other history, nothing is written, and the answer is
 *     {@link ErrorCode#LOST_IN_RESTORE}.
 * @param directory the same for the directory, whose recovery may give up a tenant and all its events. If that is {@link Anchor#UNKNOWN},
 *     the guard {@link #ofName names only the shard's recoveries}.
 * @param comparesMetadata whether an event that has a stored one's id, and other metadata, is a conflict
 */
public record Guard(int history, int directory, boolean comparesMetadata) {
    public static final Guard NONE = new Guard(Anchor.UNKNOWN, Anchor.UNKNOWN, false);

    static final int KIND = 23;

    public Guard {
        if (history == Anchor.UNKNOWN && (directory != Anchor.UNKNOWN || comparesMetadata)) {
            throw new IllegalArgumentException("a guard names a history");
        }
    }

    /** For {@link Reply.History#name}, so no restart ends it. Its refusal is {@link Reply.Failure#ofHistory}. */
    public static Guard ofName(int history) {
        return new Guard(history, Anchor.UNKNOWN, false);
    }

    public boolean isOfName() {
        return !isNone() && directory == Anchor.UNKNOWN;
    }

    public boolean isNone() {
        return history == Anchor.UNKNOWN;
    }

    /** It comes before its request. */
    WireWriter write(WireWriter out) {
        return isNone()
                ? out
                : out.u8(KIND).number(Integer.toUnsignedLong(history)).number(Integer.toUnsignedLong(directory))
                        .bool(comparesMetadata);
    }

    static Guard read(WireReader in) {
        int history = Anchor.readBits(in);
        WireReader.require(history != Anchor.UNKNOWN, "a guard names a history");
        return new Guard(history, Anchor.readBits(in), in.bool());
    }
}
