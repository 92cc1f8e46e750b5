package dev.hawser.storage.maintenance;

import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.log.Log;
import dev.hawser.storage.log.LogFiles;
import dev.hawser.storage.log.LogRecord;
import dev.hawser.storage.log.ReadWindow;
import dev.hawser.storage.log.Segment;
import dev.hawser.storage.log.SegmentReader;
import dev.hawser.storage.recovery.SealedRecords;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads the whole log from the disk, a little each tick, and tells the {@link Mender} what has rotted. */
final class Scrubber implements SealedRecords.Visitor {
    private final LogFiles files;
    private final Log log;
    private final StoreSettings settings;
    private final Mender mender;
    private final ReadWindow window;
    private SealedRecords pass;
    private long position;
    /** A compacted segment is read by one reader from its start, since a damaged table could mislead a second. */
    private @Nullable Segment segment;
    private @Nullable SegmentReader reader;
    private long deliveredBytes;
    private long allowedBytes;
    private int restingTicks;

    Scrubber(Disk disk, LogFiles files, Log log, StoreSettings settings, Mender mender) {
        this.files = files;
        this.log = log;
        this.settings = settings;
        this.mender = mender;
        window = new ReadWindow(disk, pieceBytes());
        pass = new SealedRecords(files, this);
    }

    private int pieceBytes() {
        return Math.min(settings.scrubBytes(), Background.stepBytes(settings));
    }

    void onTick() {
        restingTicks = Math.max(0, restingTicks - 1);
        allowedBytes = restingTicks == 0 ? settings.scrubBytes() : 0;
    }

    /** Returns whether it did anything. */
    boolean step() throws IOException {
        if (allowedBytes <= 0) {
            return false;
        }
        long synced = log.synced();
        if (position >= synced) {
            endPass();
            return false;
        }
        Segment now = files.segmentAt(position);
        if (now == null) {
            hole(position, files.nextBase(position));
            position = files.nextBase(position);
            return true;
        }
        SegmentReader current = readerOf(now, synced);
        deliveredBytes = 0;
        for (boolean more = true; more && deliveredBytes < pieceBytes();) {
            more = current.advance(pass) && (now.compactions() > 0 || current.position() - position < pieceBytes());
        }
        allowedBytes -= pieceBytes();
        position = current.position();
        return true;
    }

    private SegmentReader readerOf(Segment now, long synced) throws IOException {
        if (!now.equals(segment) && !files.hasSoundLabel(now, window)) {
            hole(now.base(), now.base() + 1);
        }
        if (reader == null || !now.equals(segment) || now.compactions() == 0) {
            position = now.compactions() == 0 ? position : now.base();
            reader = SegmentReader.open(files, now, position, synced, window);
        }
        segment = now;
        return reader;
    }

    private void endPass() throws IOException {
        files.checkAnchor(window);
        pass = new SealedRecords(files, this);
        position = 0;
        segment = null;
        reader = null;
        allowedBytes = 0;
        restingTicks = settings.scrubRestTicks();
    }

    @Override
    public void record(LogRecord record) {
        deliveredBytes += record.length();
    }

    @Override
    public void hole(long from, long to) {
        mender.found(from, to);
    }
}
