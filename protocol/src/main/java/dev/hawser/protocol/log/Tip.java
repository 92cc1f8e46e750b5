package dev.hawser.protocol.log;

import dev.hawser.protocol.crypto.Seal;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/** Evidence that a log ends where its holder says: the last entry's header, and its leader's seal. */
public record Tip(Header header, Seal seal) {
    public void write(WireWriter out) {
        seal.write(header.write(out));
    }

    public static Tip read(WireReader in) {
        return new Tip(Header.read(in), Seal.read(in));
    }
}
