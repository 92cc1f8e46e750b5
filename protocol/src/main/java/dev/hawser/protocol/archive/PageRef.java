package dev.hawser.protocol.archive;

import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/** A part of an archived object, and what it must hash to. Everything in the archive is reached through these. */
public record PageRef(ObjectId object, int offset, int length, Hash hash) {
    /** Of the page that lies at {@code offset} both in these bytes and in the object. */
    public static PageRef of(ObjectId object, byte[] bytes, int offset, int length) {
        return new PageRef(object, offset, length, digest(bytes, offset, length));
    }

    public static Hash digest(byte[] bytes, int from, int length) {
        return Sha256.of(Domain.PAGE.begin(), bytes, from, length);
    }

    public int end() {
        return offset + length;
    }

    public boolean matches(byte[] bytes) {
        return bytes.length == length && isAt(bytes, 0);
    }

    public boolean isAt(byte[] bytes, int from) {
        return digest(bytes, from, length).equals(hash);
    }

    public WireWriter write(WireWriter out) {
        return hash.write(object.write(out).number(offset).number(length));
    }

    public static PageRef read(WireReader in) {
        return new PageRef(ObjectId.read(in), in.smallNumber(), in.smallNumber(), Hash.read(in));
    }
}
