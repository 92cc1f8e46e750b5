package dev.hawser.storage.disk;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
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

    /** Some file systems cannot read without waiting, and then there is never an answer. */
    @Test
    void aReadThatMayNotWaitGivesAllItsBytesOrNone(@TempDir Path folder) throws IOException {
        try (Disk disk = FileDisk.open(folder); Disk.Output out = disk.open("file", Disk.Access.CACHED)) {
            out.write(0, ByteBuffer.wrap(new byte[]{1, 2, 3}));
            assertNull(disk.readPartIfCached("file", 1, 2));

            byte[] waitedFor = disk.readPart("file", 1, 2);
            byte[] atOnce = disk.readPartIfCached("file", 1, 2);
            assertTrue(atOnce == null || Arrays.equals(waitedFor, atOnce));
            assertNull(disk.readPartIfCached("file", 1, 3));
        }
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
