package dev.hawser.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.client.Profile;
import dev.hawser.node.config.ClusterFounder;
import dev.hawser.node.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Settings files as people annotate them. */
class SettingsRemarksTest {
    @TempDir
    Path dir;
    private Path file;
    private String clean;

    @BeforeEach
    void found() throws IOException {
        file = ClusterFounder.found(dir, LoopbackPorts.specs(2), 1).bundles().getFirst().config();
        clean = Files.readString(file);
    }

    @Test
    void anyLineMayEndInARemark() throws IOException {
        NodeConfig config = NodeConfig.load(file);
        for (String remark : List.of("  # the fast disk", "\t#a = 'b' # c", "\u00a0# pasted")) {
            Files.writeString(file, clean.replace("\n", remark + "\r\n"));
            assertEquals(config, NodeConfig.load(file));
        }
        Path profile = ClusterFounder.adminProfile(dir);
        String text = Files.readString(profile);
        Files.writeString(profile, text.replace("\n", " # checked\n"));
        assertEquals(text, Profile.load(profile).text());
    }

    @Test
    void quotationMarksKeepAValueWhole() throws IOException {
        assertEquals(file.resolveSibling("disk #2"), data("\"disk #2\"  # the \"fast\" one"));
        assertEquals(file.resolveSibling("$data"), data("'$data'"));
        assertEquals(file.resolveSibling("my data"), data("my data"));
    }

    @Test
    void aPathThatMayNotMeanWhatItSaysIsRefused() {
        for (String value : List.of("data# fast", "data ; fast", "data // fast", "~/data", "$HOME/data", "\"data",
                "\u201cdata\u201d", "data\u200b", "my\u00a0data", "= data", "# none")) {
            assertRefused(value, "line 7: bad data");
        }
    }

    @Test
    void aFolderThatWasMadeUnderAnOddNameIsNeverLeftBehind() throws IOException {
        Path odd = Files.createDirectory(file.resolveSibling("data  # the fast disk"));
        assertRefused("data  # the fast disk", odd + " exists");
        assertEquals(odd, data("'data  # the fast disk'"));
        assertEquals(Files.createDirectory(file.resolveSibling("data;2")), data("data;2"));
    }

    private Path data(String value) throws IOException {
        return NodeConfig.load(Files.writeString(file, clean.replace("data = data", "data = " + value))).data();
    }

    private void assertRefused(String value, String saying) {
        String message = assertThrows(IOException.class, () -> data(value), value).getMessage();
        assertTrue(message.contains(saying), message);
    }
}
