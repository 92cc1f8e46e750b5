package dev.hawser.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.node.archive.ArchiveCredentials;
import dev.hawser.stores.S3Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveCredentialsTest {
    private static final String LINES = "aws_access_key_id = ID\naws_secret_access_key=se/cr+et=\n";

    @TempDir
    Path dir;

    private S3Keys read(String text) throws IOException {
        return ArchiveCredentials.read(Files.writeString(dir.resolve("credentials"), text));
    }

    @Test
    void oneProfileOfAnAwsFileReadsAsItIsSaved() throws IOException {
        assertEquals(new S3Keys("ID", "se/cr+et=", null), read(LINES));
        assertEquals(new S3Keys("ID", "se/cr+et=", "t"),
                read("\uFEFF[default]\r\n" + LINES.replace("\n", "\r\n") + "aws_session_token = t"));
    }

    @Test
    void twoProfilesAreRefusedWithoutShowingASecret() {
        String message = assertThrows(IOException.class, () -> read("[a]\n" + LINES + "[b]\n" + LINES)).getMessage();
        assertTrue(message.contains("line 5"), message);
        assertFalse(message.contains("se/cr"));
    }
}
