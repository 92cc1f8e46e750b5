package dev.hawser.transport;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/**
 * A stretch of one thread's work, at whose end other threads are woken once, instead of once for each item. On a
 * virtual machine a wake-up or a packet costs as much as handling dozens of requests.
 */
public final class WakeBatch {
    private static final ThreadLocal<WakeBatch> LOCAL = ThreadLocal.withInitial(WakeBatch::new);

    /** Keyed by identity, so that an action asked for many times runs once. */
    private final Set<Runnable> atEnd = Collections.newSetFromMap(new IdentityHashMap<>(8));
    private boolean open;

    private WakeBatch() {}

    /** Runs work as one turn, or as part of the turn that this thread is in. */
    public static void of(Runnable work) {
        WakeBatch wakeBatch = LOCAL.get();
        if (wakeBatch.open) {
            work.run();
            return;
        }
        wakeBatch.open = true;
        try {
            work.run();
        } finally {
            wakeBatch.open = false;
            if (!wakeBatch.atEnd.isEmpty()) {
                Runnable[] actions = wakeBatch.atEnd.toArray(Runnable[]::new);
                wakeBatch.atEnd.clear();
                for (Runnable action : actions) {
                    action.run();
                }
            }
        }
    }

    /** Runs an action when this thread's turn ends, or now if it is in none. */
    public static void atEnd(Runnable action) {
        WakeBatch wakeBatch = LOCAL.get();
        if (wakeBatch.open) {
            wakeBatch.atEnd.add(action);
        } else {
            action.run();
        }
    }
}
