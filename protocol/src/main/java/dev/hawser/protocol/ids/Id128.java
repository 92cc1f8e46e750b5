package dev.hawser.protocol.ids;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.random.RandomGenerator;

/** A 128-bit name: a tenant's secret id, a salt, or an index key. */
public record Id128(long high, long low) {
    public static final Id128 ZERO = new Id128(0, 0);

    public static Id128 random(RandomGenerator random) {
        return new Id128(random.nextLong(), random.nextLong());
    }

    public static Id128 of(Hash hash) {
        return new Id128(hash.a(), hash.b());
    }

    public WireWriter write(WireWriter out) {
        return out.i64(high).i64(low);
    }

    public static Id128 read(WireReader in) {
        return new Id128(in.i64(), in.i64());
    }
}
