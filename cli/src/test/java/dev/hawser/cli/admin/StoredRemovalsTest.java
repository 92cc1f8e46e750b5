package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hold, retentions, two purges and a recovery, as the release of format 4 stored them. See compat/README.md. */
@ExtendWith(ShortWaits.class)
class StoredRemovalsTest {
    private static final String HIDDEN = "hidden-by-erasure";

    @TempDir
    Path dir;
    private ServerSocket turn;
    private OperatedCluster cluster;
    private Path archive;

    @BeforeEach
    void unpack() throws Exception {
        turn = StoredClusterTest.unpackInTurn(Path.of("../compat/format-4-removals-with-test-keys.tar.gz"), dir);
        cluster = new OperatedCluster(dir.resolve("cluster"), 3, 0);
        archive = cluster.dir.resolve("archive");
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
        turn.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itReadsAndPurgesAgain(boolean upgraded) throws Exception {
        StoredClusterTest.startWithMovedArchive(cluster, archive, 1, 2, 3);
        if (upgraded) {
            cluster.ok("cluster upgrade");
        }
        assertReadsAndPurges(cluster, upgraded);
    }

    @Test
    void soDoesItsRestoredArchive() throws Exception {
        cluster.ok(
                Vaults.restore(archive, dir.resolve("bundles"), 3) + " --expect " + cluster.dir.resolve("acme.export"));
        try (var restored = new OperatedCluster(dir.resolve("bundles"), 3, 0)) {
            restored.start(4, 5, 6);
            restored.awaitSaying("retention resume");
            restored.ok("retention resume");
            restored.awaitAtRest();
            assertReadsAndPurges(restored, false);
        }
    }

    private void assertReadsAndPurges(OperatedCluster serving, boolean upgraded) throws IOException {
        assertNotEquals(List.of(), Markers.find(archive, HIDDEN));
        assertReads(serving);
        if (!upgraded) {
            serving.refused("archive purge --timeout 120", "nothing is called gone: that needs level 5");
            assertEquals(List.of(), Markers.find(archive, HIDDEN));
            assertEquals(List.of(), Markers.find(serving.dir, HIDDEN));
            assertReads(serving);
            serving.ok("cluster upgrade");
        }
        serving.ok("archive purge --timeout 120");
        assertEquals(List.of(), Markers.find(archive, HIDDEN));
        assertEquals(List.of(), Markers.find(serving.dir, HIDDEN));
        assertEquals(List.of("gone"),
                serving.ok("erasure list acme --json").json().findValuesAsText("state").stream().distinct().toList());
        assertReads(serving);
        serving.ok("archive verify");
    }

    private void assertReads(OperatedCluster serving) throws IOException {
        assertEquals("first second third fourth ", serving.ok("read acme --raw").out());
        assertEquals("",
                serving.ok("read acme --raw --cursor " + Files.readString(cluster.dir.resolve("end.cursor"))).out());
        for (String stream : List.of("erased-first", "erased-second", "hidden")) {
            serving.refused("read acme " + stream, "erased");
        }
        serving.refused("read leaver s", "deleted");
        assertEquals("", serving.ok("read brief --raw").out());
        serving.refused("stream erase held s --yes", "hold");
        assertEquals("on-hold ", serving.ok("read held s --raw").out());
    }
}
