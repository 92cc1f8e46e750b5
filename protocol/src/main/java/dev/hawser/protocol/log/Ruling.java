package dev.hawser.protocol.log;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/** A decision about which of a tenant's events one shard keeps. */
public sealed interface Ruling permits Removal, Hold {
    Id128 tenantId();

    String tenant();

    /** The first byte is the kind of its entry. */
    WireWriter write(WireWriter out);

    static boolean isKind(int kind) {
        return kind == Removal.KIND || kind == Hold.KIND;
    }

    static Ruling read(WireReader in) {
        return read(in.u8(), in);
    }

    static Ruling read(int kind, WireReader in) {
        WireReader.require(isKind(kind), "neither a removal nor a hold");
        return kind == Removal.KIND ? Removal.readFields(in) : Hold.readFields(in);
    }
}
