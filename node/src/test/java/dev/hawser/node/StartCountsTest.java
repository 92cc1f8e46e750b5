package dev.hawser.node;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.node.config.StartCounts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartCountsTest {
    @Test
    void aFolderFromBeforeAStartIsOlderUntilItHasCaughtUp(@TempDir Path folder, @TempDir Path data, @TempDir Path copy)
            throws IOException {
        Path bundle = folder.resolve("starts");
        assertFalse(new StartCounts(bundle, data).dataIsOlder());
        new StartCounts(bundle, data).count();
        Files.copy(data.resolve("last-start"), copy.resolve("last-start"));
        new StartCounts(bundle, data).count();
        assertFalse(new StartCounts(bundle, data).dataIsOlder());

        StartCounts putBack = new StartCounts(bundle, copy);
        assertTrue(putBack.dataIsOlder());
        putBack.count();
        assertFalse(new StartCounts(bundle, copy).dataIsOlder());
        assertTrue(new StartCounts(bundle, data).dataIsOlder());
    }
}
