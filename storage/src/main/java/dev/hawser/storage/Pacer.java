package dev.hawser.storage;

import dev.hawser.protocol.Urgency;
import java.io.IOException;

/** Spaces out the steps of a store's background jobs. */
public interface Pacer {
    /** Lets each step follow the last at once. */
    Pacer NONE = (_, step, next) -> {
        boolean worked = step.run();
        if (worked) {
            next.run();
        }
        return worked;
    };

    /**
     * Runs a step on this thread, and returns whether it did anything. If so, it runs {@code next}, on any thread, when
     * that job may take another.
     */
    boolean run(Urgency urgency, Step step, Runnable next) throws IOException;
}
