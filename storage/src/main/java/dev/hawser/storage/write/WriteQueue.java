package dev.hawser.storage.write;

import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.disk.DiskState;
import dev.hawser.storage.log.Log;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The writes that the event loop has made and the {@link RecordWriter} has not had yet. The loop only queues them. The
 * log's writer applies them in order, and so does a lookup that must see one. They are numbered, and a ticket is a
 * number.
 */
public final class WriteQueue {
    public static final int NO_SHARD = Integer.MIN_VALUE;
    private static final int CHANGES_AT_ONCE = 8;

    private static final class Change {
        final long number;
        final int shard;
        final boolean isCommit;
        /** Counts this change and all before it. */
        final long bytesThrough;
        /** Null once it has been applied. */
        volatile @Nullable Runnable effect;
        /** The change before it with the same slot in {@link #newest}, until that has left the queue. */
        volatile @Nullable Change earlier;
        /** The next in the queue. The writer reads it only once a volatile write has told it that there is one. */
        @Nullable
        Change next;

        Change(long number, int shard, boolean isCommit, long bytesThrough, @Nullable Runnable effect,
                @Nullable Change earlier) {
            this.number = number;
            this.shard = shard;
            this.isCommit = isCommit;
            this.bytesThrough = bytesThrough;
            this.effect = effect;
            this.earlier = earlier;
        }
    }

    /** The event loop's end of the queue. Each flush makes a new one, which shares no cache line with the writer's. */
    private static final class End {
        Change last;
        long lastWrite;

        End(Change last, long lastWrite) {
            this.last = last;
            this.lastWrite = lastWrite;
        }
    }

    /** A ticket, and the address that the log must have synced for it. */
    private record Flush(long ticket, long address) {}

    private final Log log;
    private final DiskState state;
    private final Runnable onSynced;
    /** Each shard's newest change, so that a lookup need not search the queue. Shards may share a slot. */
    private final AtomicReferenceArray<@Nullable Change> newest;
    // The event loop sets these.
    private End end = new End(new Change(0, NO_SHARD, false, 0, null, null), 0);
    private volatile long flushedBytes;
    private volatile long requested;
    // Whoever holds the lock sets these.
    private Change lastApplied = end.last;
    private volatile long applied;
    private volatile long appliedBytes;
    // The log's writer sets these.
    private final Queue<Flush> flushes = new ArrayDeque<>();
    private long gathered;
    private volatile long synced;

    public WriteQueue(Log log, DiskState state, StoreSettings settings, Runnable onSynced) {
        this.log = log;
        this.state = state;
        this.onSynced = onSynced;
        newest = new AtomicReferenceArray<>(Integer.highestOneBit(Math.clamp(settings.memtableEvents() / 16, 2, 4096)));
    }

    /** A change that adds about so many bytes to the log. */
    public void write(int shard, int bytes, Runnable effect) {
        end.lastWrite = add(shard, false, bytes, effect);
    }

    /** For a rare write that any lookup may depend on. */
    public void writeNow(Runnable effect) {
        write(NO_SHARD, 0, effect);
        applyThrough(end.lastWrite);
    }

    /** A commit writes nothing, so it may overtake other shards' changes, and its own shard's earlier commits. */
    public void commit(int shard, Runnable effect) {
        add(shard, true, 0, effect);
    }

    private long add(int shard, boolean isCommit, int bytes, Runnable effect) {
        Change last = end.last;
        Change change = new Change(last.number + 1, shard, isCommit, last.bytesThrough + bytes, effect,
                newest.getPlain(slot(shard)));
        last.next = change;
        end.last = change;
        newest.setRelease(slot(shard), change);
        return change.number;
    }

    private int slot(int shard) {
        return shard & (newest.length() - 1);
    }

    public long flush() {
        if (requested < end.lastWrite) {
            end = new End(end.last, end.lastWrite);
            flushedBytes = end.last.bytesThrough;
            requested = end.last.number; // The commits too, or the reads that follow them would have to apply them.
            log.wake();
        }
        return end.lastWrite;
    }

    /** The writer's part: puts all that a flush wants in the log. */
    public void gather() {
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
    public void reportSynced() {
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

    public long synced() {
        return synced;
    }

    /** As of the last flush. */
    public long waitingBytes() {
        return Math.max(0, flushedBytes - appliedBytes);
    }

    /** Any thread. Applies all of a shard's changes so far. */
    public void settle(int shard) {
        settleWrites(shard, newest.get(slot(shard)));
        settleCommits(shard);
    }

    /** Any thread. Applies as much as a question about the shard's committed entries needs. */
    public void settleCommits(int shard) {
        Change commit = queued(shard, true, newest.get(slot(shard)));
        if (commit != null && commit.effect != null) {
            settleWrites(shard, commit);
            synchronized (this) {
                apply(commit);
            }
        }
    }

    private void settleWrites(int shard, @Nullable Change through) {
        Change write = queued(shard, false, through);
        if (write != null) {
            applyThrough(write.number);
        }
    }

    /** The shard's last commit or write in the queue, looking back from a change. */
    private @Nullable Change queued(int shard, boolean isCommit, @Nullable Change from) {
        for (Change change = from; change != null && change.number > applied; change = change.earlier) {
            if (change.shard == shard && change.isCommit == isCommit) {
                return change;
            }
        }
        return null;
    }

    /** Takes the lock for a few changes at a time, so that a lookup never waits for a whole flush. */
    private void applyThrough(long number) {
        while (applied < number) {
            synchronized (this) {
                Change change = lastApplied;
                long through = Math.min(number, change.number + CHANGES_AT_ONCE);
                try {
                    while (change.number < through) {
                        Change before = change;
                        change = Objects.requireNonNull(before.next);
                        // A dead change that had been tenured would keep all later ones alive.
                        before.next = null;
                        apply(change);
                        change.earlier = null;
                    }
                } finally {
                    lastApplied = change;
                    appliedBytes = change.bytesThrough;
                    applied = change.number;
                }
            }
        }
    }

    private void apply(Change change) {
        Runnable effect = change.effect;
        try {
            if (effect != null) {
                effect.run();
                change.effect = null;
            }
        } catch (RuntimeException | Error bug) {
            // Whichever thread this is, no ticket may cover a write that was not made.
            state.fail(bug);
            throw bug;
        }
    }
}
