package dev.hawser.protocol.log;

import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * An entry that opens a term or changes the configuration. Each repeats its term's proof, so the newest one alone says
 * who leads and who the members are.
 *
 * @param directoryVersion what a member that this entry admits must know of the directory before it answers
 */
public record ControlEntry(Configuration configuration, long directoryVersion,
        ElectionCertificate proof) implements Body {
    /** The first byte of its encoding. */
    static final int KIND = 1;

    @Override
    public Hash digest() {
        WireWriter out = Domain.CONTROL.begin();
        write(out);
        return Sha256.of(out);
    }

    @Override
    public Id128 owner() {
        return Id128.ZERO;
    }

    @Override
    public int weight() {
        return 2048;
    }

    @Override
    public void write(WireWriter out) {
        configuration.write(out.u8(KIND));
        proof.write(out.number(directoryVersion));
    }

    static ControlEntry read(WireReader in) {
        return new ControlEntry(Configuration.read(in), in.number(), ElectionCertificate.read(in));
    }
}
