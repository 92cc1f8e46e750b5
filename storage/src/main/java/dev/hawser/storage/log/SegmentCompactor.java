package dev.hawser.storage.log;

import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.OutputBuffer;
import dev.hawser.storage.disk.WholeFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Writes consecutive segments again as one, with only the records that it is given. They keep their addresses and their order. */
public final class SegmentCompactor {
    private static final int BURST_BYTES = 256 << 10;

    private final LogFiles files;
    private final List<Segment> olds;
    private final Segment old;
    private final long end;
    private final String unfinished;
    private final Disk.Output output;
    private final OutputBuffer records;
    private ByteBuffer table = ByteBuffer.allocate(64 * CompactedTable.ROW_BYTES);
    private long syncedBytes;

    public SegmentCompactor(LogFiles files, List<Segment> olds) throws IOException {
        this.files = files;
        this.olds = olds;
        old = olds.getFirst();
        end = files.nextBase(olds.getLast().base());
        unfinished = old.name() + WholeFiles.UNFINISHED;
        output = files.disk.open(unfinished, Disk.Access.CACHED);
        records = new OutputBuffer(output, FileHeader.BYTES, olds.getLast().fileBytes());
    }

    public void add(LogRecord record) throws IOException {
        if (!table.hasRemaining()) {
            table = ByteBuffer.allocate(2 * table.capacity()).put(table.flip());
        }
        table.putLong(record.address()).putInt(Math.toIntExact(records.position()));
        records.put(record.bytes());
    }

    public long bytes() {
        return records.position();
    }

    /** What {@link #finish} has yet to write. */
    public long unwrittenBytes() {
        return (long) FileHeader.BYTES + records.bufferedBytes() + table.position();
    }

    /** Syncing as it goes keeps a burst of dirty pages from delaying the log's own syncs. Each sync delays them too. */
    public void syncBurst() throws IOException {
        if (bytes() - syncedBytes >= BURST_BYTES) {
            output.sync();
            syncedBytes = bytes();
        }
    }

    /** Puts the new file in the old one's place. */
    public void finish() throws IOException {
        int count = table.position() / CompactedTable.ROW_BYTES;
        records.put(table.flip());
        records.flush();
        Segment compacted = new Segment(old.base(), old.compactions() + 1, records.position());
        ByteBuffer label = ByteBuffer.allocate(FileHeader.BYTES);
        new FileHeader(files.identity, compacted.fileBytes(), end, count).writeTo(label);
        output.write(0, label);
        output.sync();
        output.close();
        files.disk.rename(unfinished, compacted.name());
        files.disk.syncFolder();
        files.put(compacted);
        olds.stream().skip(1).forEach(files::remove);
        for (Segment each : olds) {
            files.disk.delete(each.name());
        }
        files.patches().remove(old.base(), end);
    }

    public void abandon() throws IOException {
        output.close();
        files.disk.delete(unfinished);
    }
}
