package dev.hawser.protocol.log;

import dev.hawser.protocol.ids.Id128;
import java.util.function.Predicate;

/** What some committed removals of one shard leave of its entries. */
@FunctionalInterface
public interface Coverage {
    Coverage NONE = (tenantId, stream, index) -> Remains.EVENTS;

    /** A {@link TenantStub} is asked about with the empty name, which no stream has. */
    Remains leaves(Id128 tenantId, String stream, long index);

    /** Of a shard's rulings, and of the streams whose keys {@code isErased} takes. */
    static Coverage of(Rulings rulings, Predicate<Id128> isErased) {
        return (tenantId, stream, index) -> {
            if (rulings.isDeleted(tenantId)) {
                return Remains.HEADER;
            } else if (rulings.lastRemoval() > 0 && isErased.test(UnsequencedAppend.streamKey(tenantId, stream))) {
                return Remains.DIGESTS;
            }
            return rulings.covering(tenantId, stream, index) == null ? Remains.EVENTS : Remains.ID_KEYS;
        };
    }
}
