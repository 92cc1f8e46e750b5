package dev.hawser.protocol.log;

import dev.hawser.protocol.crypto.Seal;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/** Evidence that a log ends where its holder says: the last entry's header, and its leader's seal. */
public record SignedHead(Header header, Seal seal) {
    public void write(WireWriter out) {
        seal.write(header.write(out));
    }

    public static SignedHead read(WireReader in) {
        return new SignedHead(Header.read(in), Seal.read(in));
    }
}
