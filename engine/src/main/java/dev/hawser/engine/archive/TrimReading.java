package dev.hawser.engine.archive;

import dev.hawser.archive.store.StoreException;
import org.jspecify.annotations.Nullable;

/**
 * The first part of every trim: this node reads back the volumes with the entries that it is about to give up. No earlier reading counts,
 * and no other node's. Off the loop.
 */
final class TrimReading {
    /** Then the trim takes what has been read, so that no reading grows old. A step fetches a few megabytes at most. */
    private static final int STEPS = 64;

    private final ReadBackPass.Shared shared;
    private final Certified newest;
    private final long trimmed;
    private final long wanted;
    private final long most;
    private @Nullable NextVolume volume;
    private @Nullable Certified read;
    private long through;
    private long searched;
    private int steps;

    /**
     * It reads as far as {@code wanted}. Since the rest of that volume would have to be read again, the trim may go on to {@code most}.
     *
     * @param searched as for {@link NextVolume}
     */
    TrimReading(ReadBackPass.Shared shared, Certified newest, long trimmed, long wanted, long most, long searched) {
        this.searched = searched;
        this.shared = shared;
        this.newest = newest;
        this.trimmed = trimmed;
        this.wanted = Math.min(wanted, newest.certificate().through());
        this.most = most;
        through = trimmed;
    }

    /** Returns whether it is over. Throws {@link StoreException} if nothing can be trimmed. */
    boolean step() {
        if (readThrough() >= wanted || (volume == null && steps >= STEPS && through > trimmed)) {
            return true;
        }
        volume = volume == null ? new NextVolume(shared, newest, readThrough(), searched) : volume;
        steps++;
        Certified next;
        try {
            next = volume.get();
        } catch (StoreException failure) {
            if (through > trimmed) {
                return true; // The next trim begins with that volume, and reports it.
            }
            throw failure;
        }
        if (next != null) {
            read = next;
            searched = next.at();
            volume = null;
            through = Math.max(trimmed, Retention.runEndBy(shared.set().loop.store,
                    next.certificate().statement().shard(), Math.min(most, readThrough())));
        }
        return false;
    }

    /** Of the last volume that has been read. */
    @Nullable
    Certified read() {
        return read;
    }

    long readThrough() {
        return read == null ? trimmed : read.certificate().through();
    }

    /** The end of the last stored run that may go. */
    long through() {
        return through;
    }
}
