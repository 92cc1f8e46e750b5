package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

/** The cluster that the first release of format 2 stored. */
class StoredFormat2Test extends StoredClusterTest {
    StoredFormat2Test() {
        super(2);
    }

    @Test
    void itStaysAtItsLevelUntilItIsUpgraded() throws Exception {
        cluster.start(NODES);
        cluster.awaitAtRest();
        assertEquals(1, cluster.status().get("level").asInt());

        assertEquals(2, cluster.ok("cluster upgrade --json").json().get("level").asInt());
        cluster.stop(NODES);
        cluster.start(NODES);
        cluster.awaitAtRest();
        assertAllNumbersAt(NODES);
    }
}
