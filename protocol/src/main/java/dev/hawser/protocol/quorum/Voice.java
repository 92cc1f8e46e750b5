package dev.hawser.protocol.quorum;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/** Which incarnation of a replica is speaking, and with what standing. */
public record Voice(long nonce, Standing standing) {
    /** Asks for entries, and counts for nothing: no seat is held with a nonce of 0. */
    public static final Voice SEATLESS = new Voice(0, Standing.BLANK);

    public WireWriter write(WireWriter out) {
        return out.i64(nonce).u8(standing.ordinal());
    }

    public static Voice read(WireReader in) {
        return new Voice(in.i64(), in.choice(Standing.ALL));
    }
}
