package dev.hawser.engine.directory;

import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.protocol.ids.Id128;

/** What a node owes the place that the archive has left: a sign of the move, without which that passes for the whole archive. Thread-safe. */
public final class Farewell {
    final ObjectStore former;
    public final Id128 order;
    private final Runnable write;
    private volatile boolean isTried;
    private volatile boolean isGiven;

    Farewell(ObjectStore former, Id128 order, Runnable write) {
        this.former = former;
        this.order = order;
        this.write = write;
    }

    /** Returns once the old place has the sign. It waits for that store, and throws {@link StoreException}. */
    public synchronized void give() {
        try {
            if (!isGiven) {
                write.run();
                isGiven = true;
            }
        } finally {
            isTried = true;
        }
    }

    /** Returns once the old place has the sign, or has failed to take it. A dead store must not keep the archive from its new place. */
    void tryOnce() {
        if (!isTried) {
            synchronized (this) {
                try {
                    if (!isTried) {
                        give();
                    }
                } catch (StoreException down) {
                    // The archiver tries again, and logs it.
                }
            }
        }
    }
}
