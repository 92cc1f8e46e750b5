package dev.hawser.directory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.directory.accounts.NarrowTenants;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NarrowTenantsTest {
    private final NarrowTenants tenants = new NarrowTenants();

    @Test
    void onlyTheSameShardIdAndNameAreFound() {
        Id128 id = new Id128(1, 2);
        tenants.add(0, id, "harbor-row");
        assertTrue(tenants.contains(0, id, "harbor-row"));
        assertFalse(tenants.contains(1, id, "harbor-row"));
        assertFalse(tenants.contains(0, new Id128(3, 2), "harbor-row"));
        assertFalse(tenants.contains(0, new Id128(1, 3), "harbor-row"));
        for (String other : List.of("", "harbor-ro", "harbor-row\0", "harbor-rox", "Harbor-row", "\u0168arbor-row",
                "harbor-row".repeat(9))) {
            assertFalse(tenants.contains(0, id, other), other);
        }
    }

    @Test
    void aBlocksEntriesAreJudgedInTheSameWay() {
        Id128 id = new Id128(1, 2);
        tenants.add(0, id, "harbor-row");
        Block block = Block.of(Hash.ZERO, List.of(entry(1, id, "harbor-row"), entry(0, id, "harbor-row"),
                entry(0, new Id128(3, 2), "harbor-row"), entry(0, id, "harbor-rox"), entry(0, id, "harbor-r"),
                entry(0, id, "harbor-row")));

        assertEquals(List.of(1, 5), tenants.findAll(block).stream().boxed().toList());
    }

    private static Entry entry(int shard, Id128 id, String name) {
        return new Entry(Hash.ZERO, shard, 1, 1, Hash.ZERO,
                new EventBatch(1, 0, new UnsequencedAppend(id, name, "s", id, List.of(Event.json("e", "t", "1")))));
    }

    @Test
    void aNameThatNoRowHoldsIsLeftOut() {
        for (String name : List.of("x".repeat(41), "\u0168".repeat(21))) {
            tenants.add(0, new Id128(1, 2), name);
            assertFalse(tenants.contains(0, new Id128(1, 2), name));
        }
        assertFalse(tenants.contains(0, new Id128(1, 2), "h"));
        tenants.add(0, new Id128(1, 2), "x".repeat(40));
        assertTrue(tenants.contains(0, new Id128(1, 2), "x".repeat(40)));
    }

    @Test
    void itGrowsOnlySoFar() {
        IntStream.range(0, 100_000).parallel().forEach(n -> tenants.add(n % 7, new Id128(n, n), "t" + n));
        assertEquals(87_000,
                IntStream.range(0, 100_000).filter(n -> tenants.contains(n % 7, new Id128(n, n), "t" + n)).count());
    }
}
