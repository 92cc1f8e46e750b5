package dev.hawser.protocol.quorum;

import dev.hawser.protocol.crypto.Seal;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/** One member's signed vote or pre-vote for a {@link Ballot}. */
public record Vote(Voice voice, Seal seal) {
    public void write(WireWriter out) {
        seal.write(voice.write(out));
    }

    public static Vote read(WireReader in) {
        return new Vote(Voice.read(in), Seal.read(in));
    }
}
