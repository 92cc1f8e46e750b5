package dev.hawser.api;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * A committed entry of a shard, by which a reader can tell that the log is still the one that it read. Through the
 * chain, the entry's hash stands for the whole log up to there.
 *
 * @param fingerprint 32 bits of that hash, or {@link #UNKNOWN} to say only that the log was this long
 */
public record Anchor(long index, int fingerprint) {
    public static final int UNKNOWN = 0;
    /** The start, which every history of a shard shares. */
    public static final Anchor START = new Anchor(0, UNKNOWN);

    /** Whether a log that has {@code actual} at this index holds this anchor. */
    public boolean matches(Anchor actual) {
        return fingerprint == UNKNOWN || equals(actual);
    }

    public void write(WireWriter out) {
        out.number(index).number(Integer.toUnsignedLong(fingerprint));
    }

    public static Anchor read(WireReader in) {
        long index = in.number();
        long fingerprint = in.number();
        WireReader.require(fingerprint >>> Integer.SIZE == 0, "bad fingerprint");
        return new Anchor(index, (int) fingerprint);
    }
}
