package dev.hawser.storage.log;

import dev.hawser.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The records that are not durable yet, cut into groups. Its lock is never held during I/O. */
final class GroupQueue {
    private final FolderIdentity identity;
    private final TailBuffer buffer;
    private final int groupBytes;
    private final byte[] zeros;
    private final SharedEnd sharedEnd = new SharedEnd();
    private final Queue<Group> closed = new ArrayDeque<>();
    /** The start of the group that is taking records. Equal to the tail if there is none. */
    private long openedAt;
    private long requested;
    private long tail;
    /** For those who do not take the lock. A volatile write would wait until the record had reached memory. */
    private final AtomicLong shownTail;
    private volatile long synced;

    GroupQueue(LogFiles files, TailBuffer buffer, int groupBytes, long start) {
        this.identity = files.identity;
        this.buffer = buffer;
        this.groupBytes = groupBytes;
        zeros = new byte[files.disk.blockBytes()];
        openedAt = start;
        tail = start;
        shownTail = new AtomicLong(start);
        synced = start;
    }

    synchronized Log.Place appendRun(WireWriter record, int sealBytes, int shard, int incarnation, long committed) {
        long address = append(record, sealBytes, LogRecord.Kind.RUN, shard, incarnation, committed);
        return new Log.Place(address, (int) (tail - address));
    }

    /** Returns the record's address. */
    synchronized long append(WireWriter record, int shareableBytes, LogRecord.Kind kind, int shard,
            int incarnation, long number) {
        if (tail + record.size() - openedAt > groupBytes) {
            closeGroup();
        }
        long address = tail == openedAt ? tail + Group.HEADER_BYTES : tail;
        LogRecord.finish(record, address, kind, shard, incarnation, number);
        int bytes = sharedEnd.shorten(record, shareableBytes, address, openedAt);
        buffer.put(address, record.array(), bytes, synced);
        moveTail(address + bytes);
        return address;
    }

    private void moveTail(long address) {
        tail = address;
        shownTail.lazySet(address);
    }

    /** Returns the address at which the next group will start. */
    synchronized long closeGroup() {
        if (tail > openedAt) {
            long end = Group.roundUp(tail, zeros.length);
            buffer.put(tail, zeros, (int) (end - tail), synced);
            buffer.put(openedAt, Group.header(identity, openedAt, (int) (tail - openedAt)), Group.HEADER_BYTES,
                    synced);
            closed.add(new Group(openedAt, end));
            openedAt = end;
            moveTail(end);
        }
        return tail;
    }

    synchronized long requestAll() {
        requested = tail;
        return requested;
    }

    synchronized boolean hasRequest() {
        return requested > synced;
    }

    /** The oldest group, if a flush wants it. The open one is closed only now, so that it carries all it can. */
    synchronized @Nullable Group next() {
        if (closed.isEmpty() && hasRequest()) {
            closeGroup();
        }
        return closed.peek();
    }

    synchronized void oldestIsDurable() {
        synced = closed.remove().end();
    }

    long tail() {
        return shownTail.get();
    }

    long synced() {
        return synced;
    }
}
