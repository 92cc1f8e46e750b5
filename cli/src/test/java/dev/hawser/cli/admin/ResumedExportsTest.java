package dev.hawser.cli.admin;

import static dev.hawser.cli.admin.Vaults.archiving;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** What an export holds when events are removed between its beginning and its end. */
@ExtendWith(ShortWaits.class)
@Timeout(240)
class ResumedExportsTest {
    @TempDir
    static Path dir;
    private static OperatedCluster cluster;

    @BeforeAll
    static void start() throws Exception {
        cluster = archiving(dir, 1, Map.of());
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void whatHadExpiredBeforeItBeganStaysOut() throws Exception {
        cluster.ok("tenant create aging");
        cluster.ok("retention set aging --prefix log- --max-age 1s --yes");
        append("aging", "log-a", "long-gone");
        awaitExpiry("log-a", "long-gone");
        append("aging", "kept", "recent");
        interrupt("aging", false);
        byte[] begun = Files.readAllBytes(partial("aging"));
        cluster.ok("retention set aging --prefix kept --max-age 1s --yes");
        append("aging", "log-a", "later");
        awaitExpiry("log-a", "later");
        awaitExpiry("kept", "recent");

        assertTrue(cluster.ok(export("aging")).err().contains("resuming"));
        assertFalse(holds("aging", "long-gone"), "it has a body that had expired before it began");
        assertTrue(holds("aging", "recent"));

        // Nodes that have restarted cannot tell what had expired then, and give nothing that is hidden now.
        cluster.stop(1, 2, 3);
        cluster.start(1, 2, 3);
        cluster.awaitAtRest();
        Files.delete(dir.resolve("aging"));
        Files.write(partial("aging"), begun);
        cluster.ok(export("aging"));
        assertFalse(holds("aging", "long-gone") || holds("aging", "recent"));
    }

    @Test
    void itStartsAgainAfterTheErasureOfItsLastEntry() throws Exception {
        cluster.ok("tenant create last");
        append("last", "person", "personal");
        interrupt("last", false);
        cluster.ok("stream erase last person --yes");
        cluster.ok(export("last"));
        assertFalse(holds("last", "personal"));
    }

    @Test
    void itStartsAgainAfterTheErasureOfWhatItHasWritten() throws Exception {
        cluster.ok("tenant create early");
        append("early", "person", "personal");
        // These fill more than a page.
        for (int i = 0; i < 3; i++) {
            append("early", "other", "x".repeat(700_000));
        }
        interrupt("early", true);
        assertTrue(holds("early.partial", "personal"));
        cluster.ok("stream erase early person --yes");
        cluster.ok(export("early"));
        assertFalse(holds("early", "personal"), "it has a body that was erased before this run");
    }

    private static void append(String tenant, String stream, String text) {
        OperatedCluster.Ran ran = cluster.run(cluster.profile, ('"' + text + '"').getBytes(StandardCharsets.UTF_8),
                "append " + tenant + " " + stream);
        assertEquals(0, ran.exit(), ran::toString);
    }

    private static void awaitExpiry(String stream, String text) throws Exception {
        cluster.await("the expiry", () -> !cluster.ok("read aging " + stream).out().contains(text));
    }

    private static String export(String tenant) {
        return "export " + tenant + " --out " + dir.resolve(tenant);
    }

    private static Path partial(String tenant) {
        return dir.resolve(tenant + ".partial");
    }

    /** Leaves all but the last page, or only the head. */
    private static void interrupt(String tenant, boolean keepsPages) throws Exception {
        cluster.ok(export(tenant));
        byte[] whole = Files.readAllBytes(dir.resolve(tenant));
        int line = "hawser-export-4\n".length();
        int head = line + Integer.BYTES + ByteBuffer.wrap(whole).getInt(line);
        Files.write(partial(tenant), Arrays.copyOf(whole, keepsPages ? whole.length - 1 : head));
        Files.delete(dir.resolve(tenant));
    }

    private static boolean holds(String file, String text) throws Exception {
        return Files.readString(dir.resolve(file), StandardCharsets.ISO_8859_1).contains(text);
    }
}
