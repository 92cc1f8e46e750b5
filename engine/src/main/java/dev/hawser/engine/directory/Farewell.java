package dev.hawser.engine.directory;

import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.protocol.ids.Id128;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** What a node owes the place that the archive has left: a sign of the move, without which that passes for the whole archive. Thread-safe. */
public final class Farewell {
    final ObjectStore former;
    public final Id128 order;
    private final Runnable write;
    private final AtomicBoolean isBegun = new AtomicBoolean();
    private final CompletableFuture<Void> firstTry = new CompletableFuture<>();
    private boolean isGiven;

    Farewell(ObjectStore former, Id128 order, Runnable write) {
        this.former = former;
        this.order = order;
        this.write = write;
    }

    /** Returns once the old place has the sign. It waits for that store, and throws {@link StoreException}. */
    public synchronized void give() {
        isBegun.set(true);
        try {
            if (!isGiven) {
                write.run();
                isGiven = true;
            }
        } finally {
            firstTry.complete(null);
        }
    }

    /** Returns once the old place has the sign, or has failed to take it. A dead store must not keep the archive from its new place. */
    void tryOnce() {
        if (isBegun.getAndSet(true)) {
            firstTry.join();
            return;
        }
        try {
            give();
        } catch (StoreException down) {
            // The archiver tries again, and logs it.
        }
    }
}
