package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.io.IOException;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard that the release of level 3 recovered with an accepted loss. See compat/README.md. */
@ExtendWith(ShortWaits.class)
class StoredRecoveryTest {
    private static final String EVENTS = "kept after after-2 ";

    @TempDir
    Path dir;
    private ServerSocket turn;
    private OperatedCluster cluster;

    @BeforeEach
    void unpack() throws Exception {
        turn = StoredClusterTest.unpackInTurn(Path.of("../compat/level-3-recovery-with-test-keys.tar.gz"), dir);
        cluster = new OperatedCluster(dir.resolve("cluster"), 3, 0);
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
        turn.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itKeepsItsRecoveryWhenTheLostDiskTurnsUp(boolean upgraded) throws Exception {
        StoredClusterTest.startWithMovedArchive(cluster, cluster.dir.resolve("archive"), 1, 2, 3);
        if (upgraded) {
            cluster.ok("cluster upgrade");
        }
        assertGoesOnFromItsRecovery(cluster);

        cluster.stop(1);
        cluster.emptyDisk(1);
        Files.move(cluster.dir.resolve("lost-data-of-node-1"), cluster.bundle(1).resolve("data"));
        cluster.start(1);
        cluster.await("node 1 answers", () -> cluster.run("read acme s --node 1").exit() == 0);
        for (int node = 1; node <= 3; node++) {
            assertEquals(EVENTS + "more", cluster.ok("read acme s --raw --node " + node).out());
        }
    }

    @Test
    void itsArchiveIsRestoredWithTheHistoryThatWentOn() throws Exception {
        cluster.ok(Vaults.restore(cluster.dir.resolve("archive"), dir.resolve("bundles"), 3) + " --history newest");
        try (var restored = Vaults.restored(dir.resolve("bundles"), 4, 5, 6)) {
            assertGoesOnFromItsRecovery(restored);
        }
    }

    private void assertGoesOnFromItsRecovery(OperatedCluster serving) throws IOException {
        assertEquals(EVENTS, serving.ok("read acme s --raw --token " + stored("kept.token")).out());
        assertEquals(EVENTS, serving.ok("read acme s --raw --token " + stored("after.token")).out());
        assertEquals("after after-2 ", serving.ok("read acme --raw --cursor " + stored("kept.cursor")).out());
        assertNotEquals(0, serving.run("read acme s --timeout 2 --token " + stored("lost.token")).exit());
        assertNotEquals(0, serving.run("read acme --timeout 2 --cursor " + stored("lost.cursor")).exit());

        assertEquals(0, serving
                .run(serving.profile, "more".getBytes(StandardCharsets.UTF_8),
                        "append acme s --format binary --expect 3")
                .exit());
        assertEquals("more", serving.ok("read acme --raw --cursor " + stored("after.cursor")).out());
        serving.ok("archive flush --timeout 60");
        assertEquals(4, serving.ok("archive verify --json").json().get("events").asInt());
    }

    private String stored(String name) throws IOException {
        return Files.readString(cluster.dir.resolve(name));
    }
}
