package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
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
        cluster.ok("tenant create early");
        for (String line : List.of("credential create --provisioner", "credential create --monitor",
                "tenant freeze early", "node address " + NODES[0] + " --host localhost",
                "archive set " + cluster.dir.resolve("vault"))) {
            cluster.refused(line, "needs level 2");
        }

        assertEquals(3, cluster.ok("cluster upgrade --json").json().get("level").asInt());
        cluster.stop(NODES);
        cluster.start(NODES);
        cluster.awaitAtRest();
        assertAllNumbersAt(NODES);
    }
}
