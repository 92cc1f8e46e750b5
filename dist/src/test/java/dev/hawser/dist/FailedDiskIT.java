package dev.hawser.dist;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailedDiskIT {
    /** The anchor is written within a second of any append, and a folder in its place makes that fail. */
    @Test
    void aNodeWhoseDiskFailsEndsWithACodeThatTheUnitDoesNotRestart(@TempDir Path dir) throws Exception {
        Installed hawser = Installed.in(dir);
        try (var _ = hawser.clusterUp(1, 1)) {
            hawser.run("tenant", "create", "acme").ok();
            hawser.run("cluster", "down", "--dir", "cluster").ok();
            Installed.Result ended = hawser.shell("""
                    hawser node run --config cluster/node-1/node.conf >log &
                    node=$!
                    until grep -qs listening log; do kill -0 $node; sleep 0.1; done
                    echo 1 | hawser append acme s --timeout 120 || kill $node
                    until mkdir cluster/node-1/data/anchor; do rm cluster/node-1/data/anchor; done
                    echo 2 | hawser append acme s --timeout 2 || true
                    wait $node
                    """, new byte[0]);
            assertTrue(ended.err().contains("check the disk"), ended.err());
            assertEquals(4, ended.exitCode(), ended.err());
            assertTrue(Files.readAllLines(Installed.HOME.resolve("systemd/hawser@.service"))
                    .contains("RestartPreventExitStatus=4"));
        }
    }
}
