package dev.hawser.transport;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/**
 * A stretch of one thread's work, at whose end other threads are woken once, instead of once for each item. On a
 * virtual machine a wake-up or a packet costs as much as handling dozens of requests.
 */
public final class Turn {
    private static final ThreadLocal<Turn> LOCAL = ThreadLocal.withInitial(Turn::new);

    /** Keyed by identity, so that an action asked for many times runs once. */
    private final Set<Runnable> atEnd = Collections.newSetFromMap(new IdentityHashMap<>(8));
    private boolean open;

    private Turn() {}

    /** Runs work as one turn, or as part of the turn that this thread is in. */
    public static void of(Runnable work) {
        Turn turn = LOCAL.get();
        if (turn.open) {
            work.run();
            return;
        }
        turn.open = true;
        try {
            work.run();
        } finally {
            turn.open = false;
            if (!turn.atEnd.isEmpty()) {
                Runnable[] actions = turn.atEnd.toArray(Runnable[]::new);
                turn.atEnd.clear();
                for (Runnable action : actions) {
                    action.run();
                }
            }
        }
    }

    /** Runs an action when this thread's turn ends, or now if it is in none. */
    public static void atEnd(Runnable action) {
        Turn turn = LOCAL.get();
        if (turn.open) {
            turn.atEnd.add(action);
        } else {
            action.run();
        }
    }
}
