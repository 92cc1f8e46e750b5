package dev.hawser.cli.proofs;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.cli.Main;
import dev.hawser.cli.cluster.ClusterSpec;
import dev.hawser.cli.cluster.LocalCluster;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.cli.cluster.ScratchCluster;
import dev.hawser.client.Events;
import dev.hawser.client.HawserClient;
import dev.hawser.protocol.quorum.Checkpoint;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class ExporterTest {
    /** Sixteen pages at once would fill a slow link, and hold up the answers that renew the client's lease. */
    @Test
    void anExportBeginsWithFewPages() throws Exception {
        try (ScratchCluster scratch = new ScratchCluster("export", ClusterSpec.of(1, 1, Ports.freeBase(1)))) {
            LocalCluster nodes = scratch.cluster();
            nodes.up(_ -> {});
            assertEquals(0, Main.run(InputStream.nullInputStream(), OutputStream.nullOutputStream(), System.err,
                    "tenant", "create", "t", "--profile", nodes.adminProfile().toString()));
            try (HawserClient client = nodes.connect().withTimeout(Duration.ofSeconds(60))) {
                // Five ranges of 64 entries, and more.
                for (int entry = 0; entry < 320; entry++) {
                    client.append("t", "s", List.of(Events.json("", "1")));
                }
                Exporter exporter = new Exporter(client, "t");
                assertEquals(64, exporter.page(exporter.head().checkpoints().stream().map(Checkpoint::body).toList(), 1)
                        .count());
                assertTrue(exporter.pagesAhead() <= 1, exporter.pagesAhead() + " pages are ahead");
            }
        }
    }
}
