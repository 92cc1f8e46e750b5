package dev.hawser.node.config;

import dev.hawser.client.files.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Counts a node's starts in its bundle and in its data folder. A folder that has fewer is a copy from an earlier time. Equal counts
 * prove nothing, since both may have been put back.
 */
public final class StartCounts {
    private final Path inBundle;
    private final Path inData;
    private final long next;
    private final boolean dataIsOlder;

    public StartCounts(Path inBundle, Path data) {
        this.inBundle = inBundle;
        inData = data.resolve("last-start");
        long ofBundle = read(inBundle);
        long ofData = read(inData);
        dataIsOlder = ofData < ofBundle;
        next = Math.max(ofBundle, ofData) + 1;
    }

    private static long read(Path file) {
        try {
            return Long.parseLong(Files.readString(file).strip());
        } catch (IOException | NumberFormatException _) {
            return 0;
        }
    }

    public boolean dataIsOlder() {
        return dataIsOlder;
    }

    /** For a folder that is not older, or has caught up. It comes first, so that a crash in between accuses nobody. */
    public void count() throws IOException {
        PrivateFiles.replace(inData, next + "\n");
        PrivateFiles.replace(inBundle, next + "\n");
    }
}
