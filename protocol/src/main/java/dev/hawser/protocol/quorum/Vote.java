package dev.hawser.protocol.quorum;

import dev.hawser.protocol.crypto.Seal;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/** One member's signed vote or pre-vote for a {@link Ballot}. */
public record Vote(Incarnation incarnation, Seal seal) {
    public void write(WireWriter out) {
        seal.write(incarnation.write(out));
    }

    public static Vote read(WireReader in) {
        return new Vote(Incarnation.read(in), Seal.read(in));
    }
}
