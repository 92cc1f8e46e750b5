package dev.hawser.storage.log;

import dev.hawser.storage.disk.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Walks a segment as it was written, group by group, and tells a torn end from damage.
 *
 * <p>Only the log's last group can be torn, because each is synced before the next is written. The disk keeps or loses
 * whole sectors of a file that was all zeros, so a torn record has a sector of zeros in it. Anything else is damage.
 */
final class PlainReader implements SegmentReader {
    private static final int MOST_SALVAGED_BYTES = 8 << 20;
    private static final ByteBuffer ZERO_SECTOR = ByteBuffer.allocate(Disk.SECTOR_BYTES);

    private final LogFiles files;
    private final Segment segment;
    private final String name;
    private final ReadWindow window;
    private final int block;
    private long position;
    private long end;
    /** No group from here on is known to have been synced. */
    private long mayBeTornFrom = Long.MAX_VALUE;
    private boolean isLast;
    private long durable;

    PlainReader(LogFiles files, Segment segment, long from, long end, ReadWindow window) {
        this.files = files;
        this.segment = segment;
        this.name = segment.name();
        this.window = window;
        this.block = files.disk.blockBytes();
        this.position = from;
        this.end = end;
        window.forget();
    }

    /** Reads the log's last segment, whose end has to be found. All before {@code durable} is known to be synced. */
    static PlainReader ofLast(LogFiles files, Segment segment, long from, long durable, ReadWindow window)
            throws IOException {
        FileHeader fileHeader = files.label(segment);
        long declared = Math.max(fileHeader == null ? segment.fileBytes() : fileHeader.fileBytes(),
                2L * files.disk.blockBytes());
        long end = Group.roundUp(segment.base() + declared - files.disk.blockBytes(), files.disk.blockBytes());
        PlainReader reader = new PlainReader(files, segment, from, end, window);
        reader.isLast = true;
        reader.durable = durable;
        boolean cut = segment.fileBytes() < declared;
        reader.mayBeTornFrom = cut ? Long.MAX_VALUE : durable;
        return reader;
    }

    @Override
    public boolean advance(LogVisitor visitor) throws IOException {
        if (position >= end) {
            return false;
        }
        int length = groupLength(position);
        if (length < 0) {
            skipDamagedHeader(visitor);
            return true;
        }
        long groupEnd = Group.roundUp(position + length, block);
        if (position >= mayBeTornFrom && isTorn(length) && nextGroup(groupEnd) == end) {
            end = position;
            return false;
        }
        deliver(view(position, length), visitor);
        position = groupEnd;
        return true;
    }

    private void skipDamagedHeader(LogVisitor visitor) throws IOException {
        long next = nextGroup(position + block);
        boolean atLogEnd = isLast && next == end;
        if (atLogEnd && position >= mayBeTornFrom && view(position, Disk.SECTOR_BYTES).equals(ZERO_SECTOR)) {
            end = position;
            return;
        }
        visitor.hole(position, position + Group.HEADER_BYTES);
        long salvagedTo = salvage(view(position, (int) Math.min(next - position, MOST_SALVAGED_BYTES)), visitor);
        if (atLogEnd) {
            end = Math.max(durable, Group.roundUp(salvagedTo, block));
            next = end;
        }
        if (salvagedTo < next) {
            visitor.hole(salvagedTo, next);
        }
        position = next;
    }

    private void deliver(ByteBuffer group, LogVisitor visitor) throws IOException {
        for (int at = Group.HEADER_BYTES; at < group.limit();) {
            LogRecord record = record(group, at);
            if (record != null) {
                visitor.record(record);
                at += record.storedBytes();
            } else {
                int length = LogRecord.declaredLength(rest(group, at));
                if (length < 0 || length > group.limit() - at) {
                    visitor.hole(position + at, position + group.limit());
                    return;
                }
                visitor.badRecord(position + at, position + at + length);
                at += length;
            }
        }
    }

    /** Delivers the records of a group of unknown length, and returns the address after the last. */
    private long salvage(ByteBuffer bytes, LogVisitor visitor) throws IOException {
        int at = Group.HEADER_BYTES;
        for (LogRecord record; at < bytes.limit() && (record = record(bytes, at)) != null; at += record.storedBytes()) {
            visitor.record(record);
        }
        return position + at;
    }

    private @Nullable LogRecord record(ByteBuffer group, int at) {
        LogRecord record = SharedEnd.parse(position + at, rest(group, at),
                (distance, bytes) -> distance > at ? null : group.slice(at - distance, bytes));
        return record != null ? record : files.patches().find(position + at);
    }

    /** Whether the group's first bad record, if it has one, lies in a sector that was never written. */
    private boolean isTorn(int length) throws IOException {
        ByteBuffer sectors = view(position, (int) Group.roundUp(length, Disk.SECTOR_BYTES));
        ByteBuffer group = sectors.slice(0, length);
        int at = Group.HEADER_BYTES;
        for (LogRecord record; at < length && (record = record(group, at)) != null;) {
            at += record.storedBytes();
        }
        if (at >= length) {
            return false;
        }
        long recordEnd = (long) at + Math.max(LogRecord.HEADER_BYTES, LogRecord.declaredLength(rest(group, at)));
        for (int sector = at & -Disk.SECTOR_BYTES; sector < Math.min(length, recordEnd); sector += Disk.SECTOR_BYTES) {
            if (sectors.slice(sector, Disk.SECTOR_BYTES).equals(ZERO_SECTOR)) {
                return true;
            }
        }
        return false;
    }

    /** The first sound group at or after an address, or the segment's end. */
    private long nextGroup(long from) throws IOException {
        for (long at = from; at < end && files.offset(segment, at) < segment.fileBytes(); at += block) {
            if (groupLength(at) >= 0) {
                return at;
            }
        }
        return end;
    }

    private int groupLength(long address) throws IOException {
        int length = Group.length(files.identity, address, view(address, Group.HEADER_BYTES));
        return address + length <= end ? length : -1;
    }

    private ByteBuffer view(long address, int length) throws IOException {
        return window.view(name, files.offset(segment, address), length);
    }

    private static ByteBuffer rest(ByteBuffer bytes, int at) {
        return bytes.slice(at, bytes.limit() - at);
    }

    @Override
    public long position() {
        return position;
    }
}
