package dev.hawser.protocol.quorum;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/** Which incarnation of a replica is speaking, and with what recovery status. */
public record Incarnation(long incarnationId, RecoveryStatus recoveryStatus) {
    /** Asks for entries, and counts for nothing: no seat is held with an id of 0. */
    public static final Incarnation SEATLESS = new Incarnation(0, RecoveryStatus.EMPTY);

    public WireWriter write(WireWriter out) {
        return out.i64(incarnationId).u8(recoveryStatus.ordinal());
    }

    public static Incarnation read(WireReader in) {
        return new Incarnation(in.i64(), in.choice(RecoveryStatus.ALL));
    }
}
