package dev.hawser.protocol.log;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireWriter;

/** Stands for a body of a deleted tenant. The entry's hash proves both fields: the owner by way of its tag. */
public record TenantStub(Id128 owner, Hash digest) implements Body {
    static final int KIND = 9;
    private static final int BYTES = 2 * Long.BYTES + Hash.BYTES;

    @Override
    public int weight() {
        return UnsequencedAppend.weight(BYTES, 0);
    }

    @Override
    public void write(WireWriter out) {
        digest.write(owner.write(out.u8(KIND)));
    }

    @Override
    public boolean hasFormat4Events() {
        return true;
    }

    @Override
    public boolean hasStubs() {
        return true;
    }
}
