package dev.hawser.storage.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Whether the disk can take writes, and how much room is left on one that is full. */
public final class DiskState {
    /** A file ends inside a block, and the log may begin a segment meanwhile. */
    private static final long CLAIMED_BLOCKS = 2;

    private record Failure(String cause, boolean endsWhenReopened) {}

    private final Disk disk;
    private final long reserveBytes;
    private final Runnable onChange;
    private final Ballast ballast;
    /** Only for work that gives space back, so that a disk on which the log can write nothing still gets out. */
    private final Ballast lastBallast;
    /** For the elections and certificates that such work waits for. */
    private final Ballast archiveBallast;
    private volatile boolean archiveBallastIsOpen;
    private volatile @Nullable Failure failure;
    private volatile boolean shortOfSpace;
    private volatile boolean roomWanted;
    private volatile long spareBytes;
    private volatile long claimedBytes;
    private volatile boolean hasBallast = true;
    private long writtenSinceCheck;

    public DiskState(Disk disk, long reserveBytes, Runnable onChange) {
        this.disk = disk;
        this.reserveBytes = reserveBytes;
        this.onChange = onChange;
        ballast = new Ballast(disk, "reserve", reserveBytes / 4);
        lastBallast = new Ballast(disk, "last-reserve", reserveBytes / 2);
        archiveBallast = new Ballast(disk, "archive-reserve", reserveBytes / 4);
    }

    public boolean hasFailed() {
        return failure != null;
    }

    public boolean needsReopening() {
        Failure failed = failure;
        return failed != null && failed.endsWhenReopened;
    }

    /** What the log could still take, as last seen, and leave half of the ballast for small records. */
    public long spareBytes() {
        return spareBytes;
    }

    public boolean isShortOfSpace() {
        return shortOfSpace;
    }

    public String trouble() {
        Failure failed = failure;
        if (failed != null) {
            return failed.cause;
        }
        return shortOfSpace
                ? "the disk that holds " + disk + " is full; writes resume once "
                        + Math.ceilDiv(2 * reserveBytes, 1 << 20) + " MiB are free and files can be made"
                : "";
    }

    /** For a fault in what the store derives from its log. */
    public void failUntilReopened(String cause) {
        fail(new Failure(cause, true));
    }

    public void fail(Throwable cause) {
        if (cause instanceof Exception
                && (SystemError.PROCESS_OUT_OF_FILES.caused(cause) || SystemError.SYSTEM_OUT_OF_FILES.caused(cause))) {
            // Nothing reached the disk, so its cache still tells the truth.
            failUntilReopened("the store in " + disk + " could open no more files; raise the limit (`ulimit -n`)");
        } else if (cause instanceof IOException || cause instanceof UncheckedIOException) {
            fail(new Failure("a write to " + disk + " failed (" + cause + "); check the disk, then restart the node",
                    false));
        } else {
            failUntilReopened("the store in " + disk + " met an unexpected error (" + cause + ")");
        }
    }

    /** The first cause is kept, unless a write fails after it: the disk's cache may then have what the disk has not. */
    private void fail(Failure cause) {
        synchronized (this) {
            if (failure == null || (needsReopening() && !cause.endsWhenReopened)) {
                failure = cause;
            }
        }
        onChange.run();
    }

    /** Whether a file of this size can be written without taking the last of the room that the log needs. */
    public boolean hasRoomFor(long bytes) throws IOException {
        return disk.freeBytes() - bytes >= reserveBytes / 4;
    }

    /** Giving space back takes a little first. The next check gives up some ballast for that. */
    public void wantRoom() {
        roomWanted = true;
    }

    /** Keeps the log out of the room for a file that will give more back, until this is called with 0. */
    public void claim(long bytes) {
        claimedBytes = bytes == 0 ? 0 : bytes + CLAIMED_BLOCKS * disk.blockBytes();
    }

    /** Whether the room that is claimed is not free yet, but ballast will be given up for it. */
    public boolean awaitsClaim() throws IOException {
        boolean awaits = shortOfSpace && hasBallast && disk.freeBytes() < claimedBytes;
        if (awaits) {
            wantRoom();
        }
        return awaits;
    }

    public void openArchiveBallast(boolean open) {
        archiveBallastIsOpen = open;
    }

    // Only the log's writer calls the rest.

    public void wrote(long bytes) throws IOException {
        writtenSinceCheck += bytes;
        if (writtenSinceCheck >= reserveBytes / 4 || shortOfSpace) {
            checkSpace();
        }
    }

    public void checkSpace() throws IOException {
        if (roomWanted && !(ballast.heldBytes() > ballast.wholeBytes() / 2 ? ballast : lastBallast).releaseSlice()) {
            archiveBallast.releaseSlice();
        }
        roomWanted = false;
        hasBallast = ballast.heldBytes() > ballast.wholeBytes() / 2 || lastBallast.heldBytes() > 0
                || archiveBallast.heldBytes() > 0;
        writtenSinceCheck = 0;
        long free = disk.freeBytes();
        spareBytes = free - lastBallast.releasedBytes() + ballast.heldBytes() - ballast.wholeBytes() / 2;
        long toRefill = ballast.missingBytes() + lastBallast.missingBytes() + archiveBallast.missingBytes();
        setShortOfSpace(free < reserveBytes + (shortOfSpace ? Math.max(reserveBytes, toRefill) : 0) || !refill());
    }

    /** It can fail with bytes to spare, if the inodes have run out. */
    private boolean refill() throws IOException {
        try {
            lastBallast.refill();
            ballast.refill();
            archiveBallast.refill();
            return true;
        } catch (Disk.FullException e) {
            return false;
        }
    }

    /** No write may take the room that is claimed. What the last ballast has given up is only for those that free room. */
    public void spareRoom(long bytes, boolean freesRoom) throws IOException {
        long kept = !shortOfSpace ? 0 : Math.max(claimedBytes, freesRoom ? 0 : lastBallast.releasedBytes());
        if (kept > 0 && disk.freeBytes() - bytes < kept) {
            throw new Disk.FullException("the room that is left is kept for freeing more");
        }
    }

    /**
     * A write found no space. Returns whether some was made by giving up part of the ballast.
     *
     * @param freesRoom whether space can be given back once the log's backlog is durable
     */
    public boolean ranOutOfSpace(boolean freesRoom) throws IOException {
        spareBytes = ballast.heldBytes() - ballast.wholeBytes() / 2;
        setShortOfSpace(true);
        return ballast.releaseSlice() || ballast.releaseFile()
                || (archiveBallastIsOpen && archiveBallast.releaseSlice()) || (freesRoom && lastBallast.releaseSlice());
    }

    private void setShortOfSpace(boolean value) {
        if (shortOfSpace != value) {
            shortOfSpace = value;
            onChange.run();
        }
    }
}
