package dev.hawser.storage.log;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A shard's runs are far apart in the log, so reading one shard is random I/O. But a catch-up or a move reads many
 * shards over the same stretch. Once two records of one window have been asked for, this reads the whole window into
 * the operating system's cache.
 */
final class ReadAround {
    private static final int WINDOW_BLOCKS = 32;

    private final LogFiles files;
    private final int windowBytes;
    /** By window: the address last asked for, or the window's complement once it has been read. Only a hint. */
    private final AtomicLongArray recent;

    ReadAround(LogFiles files, int windows) {
        this.files = files;
        windowBytes = WINDOW_BLOCKS * files.disk.blockBytes();
        recent = new AtomicLongArray(windows);
    }

    void beforeReading(long address) {
        long window = address / windowBytes;
        int slot = (int) (window % recent.length());
        long before = recent.get(slot);
        if (before == address || before == ~window) {
            return;
        }
        boolean isSecond = before > 0 && before / windowBytes == window;
        recent.set(slot, isSecond ? ~window : address);
        Segment segment = files.segmentAt(address);
        if (isSecond && segment != null && !segment.isPacked()) {
            files.read(Math.max(window * windowBytes, segment.base()), 0, windowBytes);
        }
    }
}
