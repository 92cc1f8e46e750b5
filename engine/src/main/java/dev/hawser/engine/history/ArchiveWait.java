package dev.hawser.engine.history;

import dev.hawser.archive.store.StoreException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The deadline of one reader of the archive. No thread can be made to return from a store that hangs, so the loop gives
 * the reader up instead. It does so only while the reader is queued or inside a call to the store, and the reader then
 * gets no further: an append that has been refused must never go on to commit.
 */
final class ArchiveWait {
    private @Nullable Runnable giveUp;
    private boolean waiting = true;
    private boolean overdue;

    ArchiveWait(Runnable giveUp) {
        this.giveUp = giveUp;
    }

    static StoreException late() {
        return new StoreException(StoreException.Kind.UNAVAILABLE, "the archive has not answered a read in time");
    }

    /** At the deadline. */
    synchronized void expire() {
        overdue = true;
        if (waiting && giveUp != null) {
            giveUp.run();
        }
    }

    /** Runs the reader, unless it was given up in the queue. */
    void run(Runnable reader) {
        try {
            if (setWaiting(false)) {
                reader.run();
            }
        } finally {
            forget();
        }
    }

    /** Makes a call to the store. Past the deadline it throws, whatever the store says. */
    <T> T call(Supplier<T> store) {
        T result = null;
        try {
            result = setWaiting(true) ? store.get() : null;
        } finally {
            result = setWaiting(false) ? result : null;
        }
        if (result == null) {
            throw late();
        }
        return result;
    }

    /** Returns whether there is still time. */
    private synchronized boolean setWaiting(boolean now) {
        waiting = now;
        return !overdue;
    }

    /** The deadline's queue would otherwise keep the request. */
    private synchronized void forget() {
        giveUp = null;
    }
}
