package dev.hawser.protocol.log;

import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * An erasure or an expiry that a recovery takes from the archive, and that the shard makes again.
 *
 * @param last the last entry that an expiry covers. A log without that very entry has other events there, which must stay.
 */
public record KeptRemoval(Removal removal, @Nullable LogPosition last) {
    public static KeptRemoval erasure(Removal erasure) {
        return new KeptRemoval(erasure, null);
    }

    /** As much of it as ends at that entry. */
    public static KeptRemoval expiry(Removal whole, LogPosition last) {
        return new KeptRemoval(
                Removal.ofPrefix(whole.tenantId(), whole.tenant(), whole.name(), last.index(), whole.orderedBy()),
                last);
    }

    public boolean isErasure() {
        return last == null;
    }

    public WireWriter write(WireWriter out) {
        return last == null ? removal.write(out) : last.write(removal.write(out));
    }

    public static KeptRemoval read(WireReader in) {
        Removal removal = Removal.read(in);
        WireReader.require(removal.scope() != Removal.Scope.TENANT, "only the directory deletes a tenant");
        return removal.scope() == Removal.Scope.STREAM ? erasure(removal) : expiry(removal, LogPosition.read(in));
    }
}
