package dev.hawser.storage.disk;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class FileDiskTest {
    @Test
    void aFileSystemWithNoSizeIsRefusedByName() {
        Path folder = Path.of("data");
        String message = assertThrows(IOException.class, () -> FileDisk.requireSize(folder, "ramfs", 0)).getMessage();
        assertTrue(message.contains("data is on ramfs") && message.contains("not supported"), message);
        assertDoesNotThrow(() -> FileDisk.requireSize(folder, "tmpfs", 1 << 20));
    }
}
