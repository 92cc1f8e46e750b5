package dev.hawser.pools;

import java.util.concurrent.atomic.AtomicLongArray;

/** What one payer holds of each resource. Its reservations share it, so that each looks the payer up only once. Thread-safe. */
final class Holdings {
    /** The word after the resources' counts the reservations. */
    private static final int SHARERS = Resource.values().length;

    final Payer payer;
    private final AtomicLongArray words = new AtomicLongArray(SHARERS + 1);

    /** With one reservation. */
    Holdings(Payer payer) {
        this.payer = payer;
        words.setPlain(SHARERS, 1);
    }

    long of(Resource resource) {
        return words.get(resource.ordinal());
    }

    /** Returns the new amount. */
    long add(Resource resource, long amount) {
        return words.addAndGet(resource.ordinal(), amount);
    }

    /** Returns false if the last reservation has left, which is final. */
    boolean join() {
        long sharers;
        do {
            sharers = words.get(SHARERS);
        } while (sharers > 0 && !words.compareAndSet(SHARERS, sharers, sharers + 1));
        return sharers > 0;
    }

    /** Returns whether that was the last. */
    boolean leave() {
        return words.decrementAndGet(SHARERS) == 0;
    }
}
