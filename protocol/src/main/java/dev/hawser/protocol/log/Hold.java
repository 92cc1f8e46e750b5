package dev.hawser.protocol.log;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * Places a hold on a tenant's streams that begin with a prefix, or releases it.
 *
 * @param id never used for another hold, so that an old release cannot end a new hold
 */
public record Hold(Id128 tenantId, String tenant, Id128 id, String prefix, boolean held) implements Ruling {
    static final int KIND = 8;

    /** Whether the removal could cover a stream under this hold. */
    public boolean stops(Removal removal) {
        return held && tenantId.equals(removal.tenantId()) && (removal.name().startsWith(prefix)
                || (removal.scope() != Removal.Scope.STREAM && prefix.startsWith(removal.name())));
    }

    public Hold released() {
        return new Hold(tenantId, tenant, id, prefix, false);
    }

    @Override
    public WireWriter write(WireWriter out) {
        return id.write(tenantId.write(out.u8(KIND)).string(tenant)).string(prefix).bool(held);
    }

    static Hold readFields(WireReader in) {
        return new Hold(Id128.read(in), in.string(), Id128.read(in), in.string(), in.bool());
    }
}
