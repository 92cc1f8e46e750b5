package dev.hawser.cli.support;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.FileDisk;
import dev.hawser.storage.disk.SystemError;
import dev.hawser.testkit.Programs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class TranslatedErrorsTest {
    @Test
    void aFullDiskIsKnownInGerman(@TempDir Path folder) throws Exception {
        Process child = Programs
                .inGermanOrSkip(new ProcessBuilder(ProcessHandle.current().info().command().orElseThrow(),
                        "-cp", System.getProperty("java.class.path"), "--enable-native-access=ALL-UNNAMED",
                        InGerman.class.getName(), folder.toString()))
                .redirectErrorStream(true).start();
        String output = new String(child.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertEquals(0, child.waitFor(), output);
    }

    static final class InGerman {
        private InGerman() {}

        public static void main(String[] args) throws IOException {
            try (FileDisk disk = FileDisk.open(Path.of(args[0]))) {
                Files.createSymbolicLink(Path.of(args[0], "full"), Path.of("/dev/full"));
                try (Disk.Output file = disk.open("full", Disk.Access.CACHED)) {
                    IOException full = assertThrows(Disk.FullException.class,
                            () -> file.write(0, ByteBuffer.allocate(1)));
                    assertTrue(full.getMessage().contains("Speicherplatz"), full.getMessage());
                } finally {
                    Files.delete(Path.of(args[0], "full"));
                }
            }
            assertTrue(SystemError.PROCESS_OUT_OF_FILES.caused(new IOException("anchor: Zu viele offene Dateien")));
        }
    }
}
