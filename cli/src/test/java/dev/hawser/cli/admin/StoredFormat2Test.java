package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.cli.cluster.Ports;
import dev.hawser.directory.Build;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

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

        assertEquals(Build.CURRENT.newestLevel(), cluster.ok("cluster upgrade --json").json().get("level").asInt());
        cluster.stop(NODES);
        cluster.start(NODES);
        cluster.awaitAtRest();
        assertAllNumbersAt(NODES);
    }

    /** The earlier release refuses a setting that it does not know, and the node may yet go back to it. */
    @Test
    @ExtendWith(ShortWaits.class)
    void aNodeThatIsAddedAtTheFirstLevelHasNoNewerSetting() throws Exception {
        cluster.start(NODES);
        cluster.awaitAtRest();
        cluster.ok("keys rotate --all --https-names front.example.net");
        cluster.ok("node add --host 127.0.0.1 --zone z --port " + Ports.freeBase(1) + " --out " + cluster.bundle(5));
        assertFalse(Files.readString(cluster.bundle(5).resolve("node.conf")).contains("https-names"));
        cluster.start(5);
        assertTrue(cluster.running(5).keys().names("front.example.net"));
    }
}
