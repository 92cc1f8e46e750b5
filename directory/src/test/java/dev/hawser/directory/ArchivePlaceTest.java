package dev.hawser.directory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.directory.records.Change;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchivePlaceTest {
    private static final ArchiveLocation OLD = ArchiveLocation.folder("/old");
    private static final ArchiveLocation NEW = ArchiveLocation.folder("/new");

    private final TestCluster cluster = new TestCluster(5, 3, 4);

    @ParameterizedTest
    @ValueSource(ints = {Build.FOURTH_LEVEL, Build.FIFTH_LEVEL})
    void noNamePassesForTheOrderThatSetTheArchive(int level) {
        cluster.raise(level);
        assertNull(cluster.run(new Change.SetArchive(OLD)));
        Id128 order = cluster.directory.audit().getLast().order();
        assertNull(cluster.run(cluster.tenant("a; set the archive to b", 1)));
        assertEquals(order, cluster.directory.archiveOrder());
    }

    @Test
    void aMoveLastsUntilItIsEndedAndAWayBackIsAnotherPlace() {
        cluster.raise(Build.FIFTH_LEVEL);
        assertNull(cluster.run(new Change.SetArchive(OLD)));
        Hash first = cluster.directory.archivePlace();
        assertFalse(cluster.directory.isArchiveMoving());

        assertNull(cluster.run(new Change.SetArchive(NEW)));
        assertNull(cluster.run(new Change.SetArchive(NEW)));
        assertNotNull(cluster.run(new Change.EndArchiveMove(OLD)));
        assertTrue(cluster.directory.isArchiveMoving());
        assertNull(cluster.run(new Change.EndArchiveMove(NEW)));
        assertFalse(cluster.directory.isArchiveMoving());

        assertNull(cluster.run(new Change.SetArchive(OLD)));
        assertNotEquals(first, cluster.directory.archivePlace());
    }
}
