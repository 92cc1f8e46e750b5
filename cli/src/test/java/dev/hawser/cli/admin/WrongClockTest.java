package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.hawser.admin.pki.Authority;
import dev.hawser.testkit.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** A certificate from a fast clock is not yet valid, so every HTTPS caller would refuse its node. */
@ExtendWith(ShortWaits.class)
class WrongClockTest {
    @TempDir
    Path dir;

    @Test
    void noCertificateIsIssuedOnceAMajorityCallsTheClockWrong() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            setBack(cluster, 1);
            cluster.awaitSaying("The clock on node 1 is 72 h behind the other nodes'.");
            cluster.ok("keys rotate --node 3");

            setBack(cluster, 2);
            cluster.awaitSaying("This machine's clock is 72 h ahead of the cluster's.");
            String audit = cluster.ok("audit").out();
            for (String line : List.of("keys rotate --all", "keys rotate --authority", "keys enrol --node 3",
                    "trust export --out " + dir.resolve("trust"),
                    "node add --host 127.0.0.1 --zone z --port " + cluster.sparePort + " --out " + cluster.bundle(4))) {
                cluster.refused(line, "this machine's clock is 72 h ahead of the cluster's");
            }
            assertEquals(audit, cluster.ok("audit").out());
            assertFalse(Files.exists(cluster.bundle(4)));
            cluster.refused("keys recover", "this machine's clock");
            cluster.ok("tenant create acme");
        }
    }

    /** `cluster init` has nobody to ask for the time. */
    @Test
    void aCallerWhoseClockIsThreeDaysBehindTheFoundersTakesANewClustersRoot() {
        Date callers = Date.from(Instant.now().minus(Duration.ofDays(3)));
        KnownBug.shows("CertificateNotYetValidException",
                () -> assertDoesNotThrow(() -> Authority.create().ca().checkValidity(callers)));
    }

    private static void setBack(OperatedCluster cluster, int node) throws Exception {
        cluster.stop(node);
        cluster.start(node, () -> System.currentTimeMillis() - Duration.ofDays(3).toMillis());
        cluster.awaitAtRest();
    }
}
