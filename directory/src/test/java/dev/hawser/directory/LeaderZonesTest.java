package dev.hawser.directory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.LeaderZones;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderZonesTest {
    private final TestCluster cluster = new TestCluster(5, 5, 4);

    private String prefer(String... zones) {
        return cluster.run(new Change.PreferLeaders(new LeaderZones(List.of(zones))));
    }

    @Test
    void aPreferenceIsInTheBaseAndOutlastsOrdersThatAreRefused() {
        cluster.raise(Build.FOURTH_LEVEL);
        assertNull(prefer("z2", "z1"));
        assertEquals("zone 'z1' is named twice", prefer("z1", "z1"));
        assertEquals("no node is in zone 'z1,z2'; the zones are z0 z1 z2 z3 z4", prefer("z1,z2"));
        assertEquals(List.of("z2", "z1"), cluster.start(cluster.directory.base().encode()).leaderZones().names());
        assertNull(prefer());
        assertEquals(LeaderZones.NONE, cluster.directory.leaderZones());
    }
}
