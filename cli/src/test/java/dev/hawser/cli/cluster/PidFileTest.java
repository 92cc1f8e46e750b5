package dev.hawser.cli.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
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
}
