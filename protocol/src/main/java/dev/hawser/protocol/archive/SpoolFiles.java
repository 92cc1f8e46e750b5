package dev.hawser.protocol.archive;

import java.io.IOException;

/** Numbered files in which a node holds archived bytes for a while. They do not outlast the process. Safe from any thread. */
public interface SpoolFiles {
    /** What they may take together just now. */
    long roomBytes() throws IOException;

    void write(long file, long offset, byte[] bytes) throws IOException;

    byte[] read(long file, long offset, int length) throws IOException;

    void delete(long file) throws IOException;
}
