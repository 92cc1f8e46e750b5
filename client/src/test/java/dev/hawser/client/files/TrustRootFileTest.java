package dev.hawser.client.files;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.KeyRank;
import dev.hawser.api.Retirements;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrustRootFileTest {
    private static final TrustRootFile ROOT = new TrustRootFile("c".repeat(64),
            new Retirements(40, 1, Map.of(2, KeyRank.NONE_VALID, 3, KeyRank.of(1, 4)), Map.of(1, "a".repeat(64)),
                    Map.of(0, List.of(2, 1, 3), 1, List.of(1, 3, 4)), 1, 38, 3));
    private static final String TEXT = new String(ROOT.bytes(), StandardCharsets.UTF_8);

    @TempDir
    Path dir;

    private TrustRootFile load(String text) throws IOException {
        return TrustRootFile.load(Files.writeString(dir.resolve("trust.root"), text));
    }

    @Test
    void isReadBackAlsoAsWindowsSavesIt() throws IOException {
        assertEquals(ROOT, load(TEXT));
        assertEquals(ROOT, load("\uFEFF" + TEXT.replace("\n", "\r\n")));
    }

    @Test
    void theAuthoritysFloorHoldsForNodesThatAreNotListed() {
        assertEquals(List.of(KeyRank.NONE_VALID, KeyRank.of(1, 4), KeyRank.of(1, 0)),
                List.of(2, 3, 99).stream().map(ROOT.retirements()::keyFloor).toList());
    }

    @Test
    void aFileThatLostItsLastFloorsIsRefused() {
        String message = assertThrows(IOException.class, () -> load(TEXT.substring(0, TEXT.indexOf("key-floor = 3"))))
                .getMessage();
        assertTrue(message.contains("is incomplete"), message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            key-floor = 3  | key-floor = 2  | 2 is given twice
            2 removed      | 2 gone         | bad key-floor
            2 removed      | 2              | expected a number and then its value
            key-floor = 2  | key-flor = 2   | unknown setting
            """)
    void aBadLineIsNamed(String from, String to, String cause) {
        String message = assertThrows(IOException.class, () -> load(TEXT.replace(from, to))).getMessage();
        assertTrue(message.contains(", line ") && message.contains(cause), message);
    }
}
