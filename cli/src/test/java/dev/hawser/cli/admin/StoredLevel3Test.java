package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.directory.Build;
import org.junit.jupiter.api.Test;

/** The same kind of cluster, as the release of level 3 stored it. */
class StoredLevel3Test extends StoredFormat3Test {
    StoredLevel3Test() {
        folder = folder.resolveSibling("level-3");
    }

    int level() {
        return Build.THIRD_LEVEL;
    }

    @Test
    void itStaysAtItsLevelUntilItIsUpgraded() throws Exception {
        start();
        assertEquals(level(), cluster.ok("cluster upgrade --json").json().get("previous_level").asInt());
        cluster.stop(NODES);
        cluster.start(NODES);
        cluster.awaitAtRest();
        assertEquals(Build.CURRENT.newestLevel(), cluster.status().get("level").asInt());
        assertAllNumbersAt(NODES);
    }

    @Test
    void itsArchiveIsRestoredWhole() throws Exception {
        cluster.ok(
                Vaults.restore(archive(), dir.resolve("bundles"), 3) + " --expect " + folder.resolve("globex.export"));
        cluster.close();
        cluster = Vaults.restored(dir.resolve("bundles"), 5, 6, 7);
        assertAllNumbersAt(5, 6, 7);
        for (Append stored : appends()) {
            String events = cluster
                    .ok("read " + stored.tenant() + " " + stored.stream() + " --raw --token " + stored.token()).out();
            assertTrue(events.contains(stored.data()), events);
        }
    }
}
