package dev.hawser.storage.log;

import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.DiskState;
import dev.hawser.storage.disk.WholeFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Puts groups into segment files. Each start of a node begins a new segment, so its unwritten part is all zeros. */
final class SegmentWriter {
    private static final int ZERO_BLOCKS = 8;
    private static final int LEAST_SEGMENT_BYTES = 16 << 20;
    private static final int PARTS_OF_FREE_SPACE = 4;

    private final LogFiles files;
    private final Disk disk;
    private final DiskState state;
    private final int segmentBytes;
    private final ZerosAhead zerosAhead;
    private final ByteBuffer zeros;
    private final ByteBuffer labelBlock;
    private @Nullable Open open;
    private volatile long rollAt;

    /** The segment being written. */
    private static final class Open {
        final Segment segment;
        final Disk.Output output;
        /** The file has real blocks up to this offset. */
        long filledTo;
        boolean witnessed;

        Open(Segment segment, Disk.Output output) {
            this.segment = segment;
            this.output = output;
        }
    }

    SegmentWriter(LogFiles files, DiskState state, StoreSettings settings) {
        this.files = files;
        this.disk = files.disk;
        this.state = state;
        segmentBytes = settings.segmentBytes();
        zerosAhead = new ZerosAhead(settings, disk.blockBytes());
        zeros = disk.allocate(ZERO_BLOCKS * disk.blockBytes());
        labelBlock = disk.allocate(disk.blockBytes());
    }

    /** From any thread. The group at this address will begin a segment. */
    void rollAt(long address) {
        rollAt = address;
    }

    void write(Group group, List<ByteBuffer> bytes) throws IOException {
        if (open == null || (group.start() >= rollAt && open.segment.base() < rollAt)
                || files.offset(open.segment, group.end()) > open.segment.fileBytes()) {
            open = roll(group);
        }
        long offset = files.offset(open.segment, group.start());
        long length = group.end() - group.start();
        long end = offset + length;
        long ahead = zerosAhead.after(length);
        if (end > open.filledTo && !state.isShortOfSpace()) {
            for (long to = Math.min(end + ahead, open.segment.fileBytes()); end < to;) {
                int piece = (int) Math.min(to - end, zeros.capacity());
                bytes.add(zeros.slice(0, piece));
                end += piece;
            }
        }
        open.output.write(offset, bytes.toArray(ByteBuffer[]::new));
        open.filledTo = Math.max(open.filledTo, end);
    }

    void tick() {
        zerosAhead.tick();
    }

    void sync() throws IOException {
        Objects.requireNonNull(open).output.sync();
    }

    /** Names a new segment in the anchor before anything in it is acknowledged, so that its loss would be seen. */
    void witness(Group synced) throws IOException {
        if (open != null && !open.witnessed) {
            files.durableMark.advance(files.identity, synced.end());
            open.witnessed = true;
        }
    }

    private Open roll(Group first) throws IOException {
        if (files.segments().isEmpty()) {
            files.durableMark.advance(files.identity, 0);
        }
        Segment previous = files.segmentAt(first.start() - 1);
        long fileBytes = Math.max(nextSegmentBytes(), disk.blockBytes() + first.end() - first.start());
        Segment segment = new Segment(first.start(), 0, fileBytes);
        String unfinished = segment.name() + WholeFiles.UNFINISHED;
        close();
        try (Disk.Output out = disk.open(unfinished, Disk.Access.DIRECT)) {
            new FileHeader(files.identity, fileBytes, 0, 0).writeTo(labelBlock.clear());
            out.write(0, labelBlock);
            out.resize(fileBytes);
            out.sync();
        }
        disk.rename(unfinished, segment.name());
        disk.syncFolder();
        if (previous != null && !previous.isCompacted()) {
            trim(previous, files.offset(previous, first.start()));
        }
        files.put(segment);
        return new Open(segment, disk.open(segment.name(), Disk.Access.DIRECT));
    }

    /** The segment that is being written is never compacted, so a disk that it filled would stay full. */
    private long nextSegmentBytes() throws IOException {
        return segmentBytes <= LEAST_SEGMENT_BYTES
                ? segmentBytes
                : Math.clamp(Long.highestOneBit(disk.freeBytes() / PARTS_OF_FREE_SPACE), LEAST_SEGMENT_BYTES,
                        segmentBytes);
    }

    private void trim(Segment segment, long usedBytes) throws IOException {
        if (usedBytes < segment.fileBytes()) {
            try (Disk.Output out = disk.open(segment.name(), Disk.Access.CACHED)) {
                out.resize(usedBytes);
            }
            files.put(new Segment(segment.base(), 0, usedBytes));
        }
    }

    void close() throws IOException {
        Open closing = open;
        open = null;
        if (closing != null) {
            closing.output.close();
        }
    }
}
