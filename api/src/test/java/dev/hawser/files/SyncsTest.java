package dev.hawser.files;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.SyncFailedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class SyncsTest {
    /** The exit status depends on it, and so whether a node is started again. Linux fails each sync of a device. */
    @Test
    void aFailedSyncIsToldFromOtherFailures() {
        assertThrows(SyncFailedException.class, () -> Syncs.sync(Path.of("/dev/null")));
        assertThrows(NoSuchFileException.class, () -> Syncs.sync(Path.of("no-such-file")));
    }
}
