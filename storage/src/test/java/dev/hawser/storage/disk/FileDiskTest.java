package dev.hawser.storage.disk;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
    @Test
    void aFileSystemWithNoSizeIsRefusedByName() {
        Path folder = Path.of("data");
        String message = assertThrows(IOException.class, () -> FileDisk.requireSize(folder, "ramfs", 0)).getMessage();
        assertTrue(message.contains("data is on ramfs") && message.contains("not supported"), message);
        assertDoesNotThrow(() -> FileDisk.requireSize(folder, "tmpfs", 1 << 20));
    }

    @Test
    void onlyANewFolderIsRefusedATinyDisk(@TempDir Path folder) throws IOException {
        Files.createDirectory(folder.resolve("lost+found"));
        assertDoesNotThrow(() -> FileDisk.requireRoomToBegin(folder, 48 << 20));
        String message = assertThrows(IOException.class, () -> FileDisk.requireRoomToBegin(folder, 47 << 20))
                .getMessage();
        assertTrue(message.contains("disk of 47 MiB; a node needs at least 48 MiB"), message);
        Files.createFile(folder.resolve("anchor"));
        assertDoesNotThrow(() -> FileDisk.requireRoomToBegin(folder, 47 << 20));
    }
}
