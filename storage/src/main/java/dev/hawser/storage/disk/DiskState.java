package dev.hawser.storage.disk;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Whether the disk can take writes, and the ballast file that keeps a little room on a full one. */
public final class DiskState {
    private static final String BALLAST = "reserve";
    private static final int MOST_BALLAST_BYTES = 1 << 20;

    private final Disk disk;
    private final long reserveBytes;
    private final Runnable onChange;
    private volatile @Nullable String failure;
    private volatile boolean shortOfSpace;
    private boolean hasBallast;
    private long writtenSinceCheck;

    public DiskState(Disk disk, long reserveBytes, Runnable onChange) {
        this.disk = disk;
        this.reserveBytes = reserveBytes;
        this.onChange = onChange;
    }

    public boolean hasFailed() {
        return failure != null;
    }

    public boolean isShortOfSpace() {
        return shortOfSpace;
    }

    public String trouble() {
        String failed = failure;
        if (failed != null) {
            return failed;
        }
        return shortOfSpace
                ? "the disk that holds " + disk + " is full; writes resume once "
                        + Math.ceilDiv(2 * reserveBytes, 1 << 20) + " MiB are free"
                : "";
    }

    /** The first cause is the one that is kept. */
    public void fail(String cause) {
        synchronized (this) {
            if (failure == null) {
                failure = cause;
            }
        }
        onChange.run();
    }

    public void fail(Throwable cause) {
        fail("a write to " + disk + " failed (" + cause + "); check the disk, then restart the node");
    }

    /** Whether a file of this size can be written without taking the last of the room that the log needs. */
    public boolean hasRoomFor(long bytes) throws IOException {
        return disk.freeBytes() - bytes >= reserveBytes / 4;
    }

    // Only the log's writer calls the rest.

    public void wrote(long bytes) throws IOException {
        writtenSinceCheck += bytes;
        if (writtenSinceCheck >= reserveBytes / 4) {
            checkSpace();
        }
    }

    public void checkSpace() throws IOException {
        writtenSinceCheck = 0;
        long free = disk.freeBytes();
        setShortOfSpace(free < (shortOfSpace ? 2 * reserveBytes : reserveBytes));
        if (!shortOfSpace && !hasBallast) {
            int bytes = Math.clamp(reserveBytes / 16, 4 * disk.blockBytes(), MOST_BALLAST_BYTES);
            if (!disk.list().contains(BALLAST)) {
                WholeFiles.replace(disk, BALLAST, new byte[bytes]);
            }
            hasBallast = true;
        }
    }

    /** A write found no space. Returns whether some was made by giving up the ballast. */
    public boolean ranOutOfSpace() throws IOException {
        setShortOfSpace(true);
        hasBallast = false;
        boolean found = disk.list().contains(BALLAST);
        disk.delete(BALLAST);
        return found;
    }

    private void setShortOfSpace(boolean value) {
        if (shortOfSpace != value) {
            shortOfSpace = value;
            onChange.run();
        }
    }
}
