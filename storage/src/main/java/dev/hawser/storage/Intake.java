package dev.hawser.storage;

import dev.hawser.storage.disk.DiskState;
import dev.hawser.storage.log.Log;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The writes that the event loop has made and the {@link Recorder} has not had yet. The loop only queues them. The log's
 * writer applies them in order, and so does a lookup that must see one. They are numbered, and a ticket is a number.
 */
final class Intake {
    static final int NO_SHARD = Integer.MIN_VALUE;

    /** {@code bytesThrough} counts this change and all before it. */
    private record Change(long number, int shard, boolean isCommit, long bytesThrough, Runnable effect) {}

    /** A ticket, and the address that the log must have synced for it. */
    private record Flush(long ticket, long address) {}

    private final Log log;
    private final DiskState state;
    private final Runnable onSynced;
    private final Queue<Change> waiting = new ConcurrentLinkedQueue<>();
    /** For each shard, the numbers of its newest change and of its newest commit. Shards may share a pair. */
    private final AtomicLongArray newest;
    // The event loop sets these.
    private long added;
    private long lastWrite;
    private final AtomicLong addedBytes = new AtomicLong();
    private volatile long requested;
    // Whoever holds the lock sets these.
    private volatile long applied;
    private volatile long appliedBytes;
    // The log's writer sets these.
    private final Queue<Flush> flushes = new ArrayDeque<>();
    private long gathered;
    private volatile long synced;

    Intake(Log log, DiskState state, StoreSettings settings, Runnable onSynced) {
        this.log = log;
        this.state = state;
        this.onSynced = onSynced;
        newest = new AtomicLongArray(Integer.highestOneBit(Math.clamp(settings.memtableEvents() / 8, 4, 8192)));
    }

    /** A change that adds about so many bytes to the log. */
    void write(int shard, int bytes, Runnable effect) {
        addedBytes.setRelease(addedBytes.get() + bytes);
        lastWrite = add(shard, false, effect);
    }

    /** For a rare write that any lookup may depend on. */
    void writeNow(Runnable effect) {
        write(NO_SHARD, 0, effect);
        applyThrough(lastWrite);
    }

    /** A commit writes nothing, so it may overtake other shards' changes. It must do no harm if it is repeated. */
    void commit(int shard, Runnable effect) {
        newest.setRelease(pair(shard) + 1, add(shard, true, effect));
    }

    private long add(int shard, boolean isCommit, Runnable effect) {
        waiting.add(new Change(++added, shard, isCommit, addedBytes.get(), effect));
        newest.setRelease(pair(shard), added);
        return added;
    }

    private int pair(int shard) {
        return 2 * shard & (newest.length() - 1);
    }

    long flush() {
        if (requested < lastWrite) {
            requested = lastWrite;
            log.wake();
        }
        return lastWrite;
    }

    /** The writer's part: puts all that a flush wants in the log. */
    void gather() {
        long ticket = requested;
        if (ticket > gathered) {
            applyThrough(ticket);
            gathered = ticket;
            long address = log.flush();
            flushes.add(new Flush(ticket, address));
            if (address <= log.synced()) {
                reportSynced();
            }
        }
    }

    /** The writer calls this after each sync. */
    void reportSynced() {
        long address = log.synced();
        long ticket = synced;
        while (!flushes.isEmpty() && flushes.element().address <= address) {
            ticket = flushes.remove().ticket;
        }
        if (!state.hasFailed()) {
            synced = ticket;
            onSynced.run();
        }
    }

    long synced() {
        return synced;
    }

    long waitingBytes() {
        long done = appliedBytes;
        return addedBytes.get() - done;
    }

    /** Any thread. Applies all of a shard's changes so far. */
    void settle(int shard) {
        settle(shard, newest.get(pair(shard)));
    }

    /** Any thread. Applies as much as a question about the shard's committed entries needs. */
    void settleCommits(int shard) {
        settle(shard, newest.get(pair(shard) + 1));
    }

    private void settle(int shard, long number) {
        if (number <= applied) {
            return;
        }
        synchronized (this) {
            for (Change change : waiting) {
                if (change.number > number) {
                    return;
                } else if (change.shard == shard && change.isCommit) {
                    apply(change);
                } else if (change.shard == shard) {
                    applyThrough(change.number);
                }
            }
        }
    }

    /** Takes the lock for one change at a time, so that a lookup never waits for a whole flush. */
    private void applyThrough(long number) {
        while (applied < number) {
            synchronized (this) {
                if (applied < number) {
                    Change change = waiting.remove();
                    try {
                        apply(change);
                    } finally {
                        appliedBytes = change.bytesThrough;
                        applied = change.number;
                    }
                }
            }
        }
    }

    private void apply(Change change) {
        try {
            change.effect.run();
        } catch (RuntimeException | Error bug) {
            // Whichever thread this is, no ticket may cover a write that was not made.
            state.fail(bug);
            throw bug;
        }
    }
}
