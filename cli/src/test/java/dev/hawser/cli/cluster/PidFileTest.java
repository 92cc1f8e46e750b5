package dev.hawser.cli.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PidFileTest {
    @Test
    void aStoppedNodesFileIsBlankAndKeepsItsBlock(@TempDir Path dir) throws Exception {
        Path path = Files.writeString(dir.resolve("node.pid"), "123456789012\n");
        PidFile file = PidFile.claim(path, 1);
        assertEquals(ProcessHandle.current().pid() + "\n", Files.readString(path));
        file.erase();
        assertEquals("\n", Files.readString(path));
    }

    /** An empty file has given up its block, however briefly. */
    @Test
    void theFileIsNeverEmptyWhileItIsRewritten(@TempDir Path dir) throws Exception {
        Path path = dir.resolve("node.pid");
        PidFile file = PidFile.claim(path, 1);
        CompletableFuture<Void> rewriting = CompletableFuture.runAsync(
                () -> IntStream.range(0, 2000).forEach(_ -> file.erase()), task -> new Thread(task).start());
        while (!rewriting.isDone()) {
            assertNotEquals(0, Files.size(path));
        }
        rewriting.join();
    }
}
