package dev.hawser.protocol.log;

import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.quorum.Roster;
import dev.hawser.protocol.quorum.TermProof;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * An entry that opens a term or changes the roster. Each repeats its term's proof, so the newest one alone says who
 * leads and who the members are.
 *
 * @param directoryVersion what a member that this entry admits must know of the directory before it answers
 */
public record Control(Roster roster, long directoryVersion, TermProof proof) implements Body {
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
        roster.write(out.bool(true));
        proof.write(out.number(directoryVersion));
    }

    static Control read(WireReader in) {
        return new Control(Roster.read(in), in.number(), TermProof.read(in));
    }
}
