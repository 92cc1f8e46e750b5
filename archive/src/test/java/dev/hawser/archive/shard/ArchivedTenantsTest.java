package dev.hawser.archive.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Set;
import org.junit.jupiter.api.Test;

class ArchivedTenantsTest {
    /** A purge looks here for the tenants that a recovery has lost. */
    @Test
    void thoseWithEventsOnlyFromBeforeLevelFourAreFound() {
        SampleShard shard = new SampleShard();
        shard.archive(shard.volume(false, 1, () -> shard.anyEvents(4)));
        shard.archive(shard.volume(true, 1, () -> shard.events(SampleShard.tenant(3), "s", 1, new byte[1])));
        ArchivedTenants tenants = new ArchivedTenants(SampleShard.CLUSTER, shard.base, shard.pages());
        assertEquals(Set.of(SampleShard.tenant(0), SampleShard.tenant(1), SampleShard.tenant(2), SampleShard.tenant(3)),
                tenants.ids());
        tenants.ids().forEach(id -> assertEquals("tenant", tenants.name(id)));
    }
}
