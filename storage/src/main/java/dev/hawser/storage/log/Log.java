package dev.hawser.storage.log;

import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.DiskState;
import dev.hawser.storage.disk.SerialTask;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The shared log of a running node. Appends only copy to memory; a task on the writer executor does the I/O. */
public final class Log {
    public record Place(long address, int bytes) {}

    private final LogFiles files;
    private final DiskState state;
    private final TailBuffer buffer;
    private final LogReader reader;
    private final GroupQueue queue;
    private final SegmentWriter segments;
    private final SerialTask task;
    private final Runnable onSynced;
    private volatile boolean choresAreDue = true;
    /** Space can be given back once the log is durable up to here. */
    private final AtomicLong freesRoomAt = new AtomicLong();
    // Only the writer's steps use these.
    private @Nullable Group written;
    private boolean waitingForSpace;

    /** {@code start} is what {@link LogScan} returned. */
    public Log(LogFiles files, long start, StoreSettings settings, DiskState state, Executor writer,
            Runnable onSynced)
            throws IOException {
        this.files = files;
        this.state = state;
        this.onSynced = onSynced;
        buffer = new TailBuffer(files.disk, settings.chunkBytes(), settings.cacheBytes(), start);
        reader = new LogReader(files, buffer);
        queue = new GroupQueue(files, buffer, settings.groupBytes(), start);
        segments = new SegmentWriter(files, state, settings);
        task = new SerialTask(writer, state, this::step);
        files.patches().remove(start, Long.MAX_VALUE);
    }

    /** Call it before adding a record that holds a recovery, sections or an event's time. */
    public void needFormat4() {
        files.durableMark.needFormat(FileHeader.WITH_RECOVERIES);
    }

    /** The same for what level 5 adds. */
    public void needFormat5() {
        files.durableMark.needFormat(FileHeader.NEWEST_FORMAT);
    }

    /** Adds a record made with {@link LogRecord#begin}, and returns its address. */
    public long append(WireWriter record, LogRecord.Kind kind, int shard, int incarnation, long number) {
        if (kind == LogRecord.Kind.BASE || (kind == LogRecord.Kind.PROMISE && number > 0)) {
            files.durableMark.needFormat(FileHeader.WITH_BASES);
        }
        long address = queue.append(record, 0, kind, shard, incarnation, number);
        if (kind == LogRecord.Kind.BASE || kind == LogRecord.Kind.DROP) {
            freesRoomAt.accumulateAndGet(address + 1, Math::max);
        }
        return address;
    }

    /** Adds a run's record, whose seal at the end may be stored as a {@link SharedEnd}. */
    public Place appendEntries(WireWriter record, int sealBytes, int shard, int incarnation, long committed) {
        return queue.appendRun(record, sealBytes, shard, incarnation, committed);
    }

    /** Runs several appends under one lock. Each lock would wait until the record before had reached memory. */
    public void together(Runnable appends) {
        synchronized (queue) {
            appends.run();
        }
    }

    /** Ends the open group, and returns an address from which a scan can start. */
    public long boundary() {
        return queue.closeGroup();
    }

    /** Returns the base of a new segment, in which the next record will be. */
    public long beginSegment() {
        long base = boundary();
        segments.rollAt(base);
        return base;
    }

    /** Returns the address that {@link #synced} will reach. */
    public long flush() {
        long ticket = queue.requestAll();
        if (ticket > queue.synced()) {
            task.wake();
        }
        return ticket;
    }

    /** The same for one who will then delete a file, so a full disk gives up its last reserve for it. */
    public long flushToFreeRoom() {
        long ticket = flush();
        freesRoomAt.accumulateAndGet(ticket, Math::max);
        return ticket;
    }

    private boolean freesRoom() {
        return queue.synced() < freesRoomAt.get();
    }

    /** Does the writer's work on this thread, before the first flush or after the last. */
    public void flushHere() {
        queue.requestAll();
        choresAreDue = true;
        for (boolean more = true; more;) {
            more = task.runHere();
        }
    }

    /** Has the writer look at the free space, retry after a full disk, and move the anchor. */
    public void tick() {
        choresAreDue = true;
        task.wake();
    }

    public long tail() {
        return queue.tail();
    }

    public long synced() {
        return queue.synced();
    }

    /** A write and its sync are separate steps, so that a simulator can cut the power between them. */
    private boolean step() throws IOException {
        if (state.hasFailed()) {
            return false;
        }
        Group unsynced = written;
        try {
            if (unsynced != null) {
                sync(unsynced);
            } else if (choresAreDue) {
                choresAreDue = false;
                waitingForSpace = false;
                doChores();
            } else if (!waitingForSpace) {
                write();
            }
        } catch (Disk.FullException e) {
            waitingForSpace = !state.ranOutOfSpace(freesRoom());
        }
        return unsynced != null || choresAreDue || written != null || (!waitingForSpace && queue.hasRequest());
    }

    private void write() throws IOException {
        Group group = queue.next();
        if (group != null) {
            state.spareRoom(group.end() - group.start(), freesRoom());
            files.durableMark.declareFormat(files.identity);
            segments.write(group, buffer.slices(group.start(), group.end()));
            written = group;
        }
    }

    private void sync(Group group) throws IOException {
        written = null;
        segments.sync();
        try {
            segments.witness(group);
        } finally {
            queue.oldestIsDurable();
            onSynced.run();
        }
        state.wrote(group.end() - group.start());
    }

    private void doChores() throws IOException {
        segments.tick();
        files.durableMark.advance(files.identity, queue.synced());
        state.checkSpace();
    }

    public LogReader reader() {
        return reader;
    }

    public void close() throws IOException {
        task.stop();
        flushHere();
        flushHere(); // The first made the records durable; this one tells the anchor.
        segments.close();
    }
}
