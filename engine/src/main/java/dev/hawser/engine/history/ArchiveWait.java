package dev.hawser.engine.history;

import dev.hawser.archive.store.StoreException;
import dev.hawser.engine.loop.Platform;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The deadline of one reader of the archive. The loop gives the reader up only while that is queued or inside a call to the
 * store, and the reader then gets no further: an append that has been refused must never go on to commit.
 */
final class ArchiveWait {
    private static final String LATE = "a read of the archive has run out of time";

    private final Platform platform;
    private @Nullable LongConsumer giveUp;
    /** When the reader's present call to the store began; null while it is queued. */
    private @Nullable Long calledAt;
    private @Nullable Runnable interrupter;
    private boolean interrupted;
    private boolean waiting = true;
    private boolean overdue;

    /** @param giveUp hears how long the reader has been in its present call to the store */
    ArchiveWait(Platform platform, LongConsumer giveUp) {
        this.platform = platform;
        this.giveUp = giveUp;
    }

    static StoreException late() {
        return new StoreException(StoreException.Kind.UNAVAILABLE, LATE);
    }

    /** The reader may have spent that time in this node's queue, or on many quick calls, so it says nothing of the store. */
    static boolean isLate(StoreException failure) {
        return LATE.equals(failure.getMessage());
    }

    /** At the deadline. Returns when the call to the store that the reader is in began, or null if it is in none. */
    synchronized @Nullable Long expire() {
        overdue = true;
        if (waiting && giveUp != null) {
            giveUp.accept(calledAt == null ? 0 : platform.nanos() - calledAt);
        }
        return calledAt;
    }

    /** After the deadline: frees the reader's thread, if that is still in its call. */
    synchronized void leaveCall() {
        if (interrupter != null) {
            interrupted = true;
            interrupter.run();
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
        calledAt = now ? platform.nanos() : null;
        interrupter = now ? platform.interrupter() : null;
        if (interrupted) {
            // Outside the call, it would close the next of the node's own files that this thread reads.
            interrupted = false;
            platform.clearInterrupt();
        }
        return !overdue;
    }

    /** The deadline's queue would otherwise keep the request. */
    private synchronized void forget() {
        giveUp = null;
    }
}
