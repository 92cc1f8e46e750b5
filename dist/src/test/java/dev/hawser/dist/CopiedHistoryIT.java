package dev.hawser.dist;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.cli.cluster.LocalCluster;
import dev.hawser.cli.cluster.LocalNode;
import dev.hawser.client.HawserClient;
import dev.hawser.protocol.log.Run;
import dev.hawser.storage.disk.FileDisk;
import dev.hawser.storage.recovery.FolderScan;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Copying drops most of the leader's seals, and no proof needs them. */
class CopiedHistoryIT {
    private static final int EVENTS = 4 * Run.MAX_ENTRIES;

    @Test
    void proofsHoldWhenEveryReplicaIsACopy(@TempDir Path dir) throws Exception {
        Installed hawser = Installed.in(dir);
        try (LocalCluster cluster = hawser.clusterUp(3, 1)) {
            hawser.run("tenant", "create", "acme").ok();
            try (HawserClient client = cluster.connect()) {
                for (int i = 1; i <= EVENTS; i++) {
                    client.append("acme", "account", List.of(Event.json("inv-" + i, "Invoiced", "{}")));
                }
            }
            for (LocalNode node : cluster.nodes()) {
                cluster.stop(node.id());
                hawser.shell("rm -r '" + node.data() + "'", new byte[0]).ok();
                cluster.start(node.id());
                cluster.awaitWritable(Duration.ofMinutes(2), _ -> {});
            }
            hawser.run("receipt", "acme", "account", "100", "--out", "receipt.json").ok();
            hawser.run("export", "acme", "--out", "acme.export").ok();
            cluster.stopAll();

            String root = cluster.adminProfile().toString();
            assertEquals("inv-100",
                    hawser.run("verify", "receipt.json", "--trust", root, "--json").json().get("id").asText());
            assertEquals(EVENTS,
                    hawser.run("verify", "acme.export", "--trust", root, "--json").json().get("events").asInt());
            for (LocalNode node : cluster.nodes()) {
                hawser.run("verify", "--data", node.data().toString(), "--trust", root).ok();
                assertTrue(wholeRuns(node) >= 2, "node " + node.id() + " holds its history as runs");
            }
        }
    }

    private static int wholeRuns(LocalNode node) throws Exception {
        AtomicInteger runs = new AtomicInteger();
        try (FileDisk disk = FileDisk.openForReading(node.data())) {
            FolderScan.of(disk)
                    .forEachBatch((batch, _) -> runs.addAndGet(batch.entries().size() == Run.MAX_ENTRIES ? 1 : 0));
        }
        return runs.get();
    }
}
