package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.client.files.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesTest {
    @TempDir
    Path dir;

    @Test
    void aWriteDeletesWhatKilledWritersLeftAndNothingElse() throws IOException {
        Files.writeString(dir.resolve(".writing-1"), "of a killed writer");
        Path locked = Files.writeString(dir.resolve(".writing-2"), "of a live one");
        Files.createFile(dir.resolve(".writing-3"));
        Files.writeString(dir.resolve(".writing-notes"), "of a user");
        try (FileChannel live = FileChannel.open(locked, StandardOpenOption.WRITE)) {
            live.lock();
            PrivateFiles.replace(dir.resolve("profile"), "new");
        }
        try (Stream<Path> files = Files.list(dir)) {
            assertEquals(List.of(".writing-2", ".writing-3", ".writing-notes", "profile"),
                    files.map(file -> dir.relativize(file).toString()).sorted().toList());
        }
    }

    @Test
    void aFolderIsListedOnlyForTheFirstOfManyWrites() throws IOException {
        PrivateFiles.replace(dir.resolve("first"), "new");
        Path later = Files.writeString(dir.resolve(".writing-1"), "for the next process to find");
        PrivateFiles.replace(dir.resolve("second"), "new");
        assertTrue(Files.exists(later));
    }
}
