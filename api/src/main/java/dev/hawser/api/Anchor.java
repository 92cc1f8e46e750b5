package dev.hawser.api;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * A committed entry of a shard, by which a reader can tell that the log is still the one that it read. Through the
 * chain, the entry's hash stands for the whole log up to there.
 *
 * @param fingerprint 32 bits of that hash, or {@link #UNKNOWN} to say only that the log was this long
 * @param history 32 bits that name the restores and recoveries that the log had been through, or {@link #UNKNOWN}. It is
 *     encoded apart from the rest.
 */
public record Anchor(long index, int fingerprint, int history) {
    public static final int UNKNOWN = 0;
    /** The history of a shard that has had no restore or recovery. */
    public static final int ORIGINAL = 1;
    /** The start, which every history of a shard shares. */
    public static final Anchor START = new Anchor(0, UNKNOWN);

    public Anchor(long index, int fingerprint) {
        this(index, fingerprint, UNKNOWN);
    }

    public Anchor in(int ofHistory) {
        return new Anchor(index, fingerprint, ofHistory);
    }

    /** Whether a log that has {@code actual} at this index holds this anchor. */
    public boolean matches(Anchor actual) {
        return fingerprint == UNKNOWN || (index == actual.index && fingerprint == actual.fingerprint);
    }

    public void write(WireWriter out) {
        out.number(index).number(Integer.toUnsignedLong(fingerprint));
    }

    public static Anchor read(WireReader in) {
        return new Anchor(in.number(), readBits(in));
    }

    /** As the last field of a request or a reply, which is left out if it is unknown. */
    static void writeHistory(int history, WireWriter out) {
        if (history != UNKNOWN) {
            out.number(Integer.toUnsignedLong(history));
        }
    }

    static int readHistory(WireReader in) {
        if (!in.hasMore()) {
            return UNKNOWN;
        }
        int history = readBits(in);
        WireReader.require(history != UNKNOWN || in.hasMore(), "an unknown history is left out");
        return history;
    }

    static int readBits(WireReader in) {
        long bits = in.number();
        WireReader.require(bits >>> Integer.SIZE == 0, "more than 32 bits");
        return (int) bits;
    }
}
