package dev.hawser.protocol.log;

import dev.hawser.protocol.ids.Id128;

/** What some committed removals of one shard leave of its entries. */
@FunctionalInterface
public interface Coverage {
    Coverage NONE = (tenantId, stream, index) -> Remains.EVENTS;

    /** A {@link TenantStub} is asked about with the empty name, which no stream has. */
    Remains leaves(Id128 tenantId, String stream, long index);
}
