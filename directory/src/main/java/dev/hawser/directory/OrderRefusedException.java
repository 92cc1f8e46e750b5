package dev.hawser.directory;

import java.util.function.Supplier;

/** An order that cannot be applied. The message says why, for the operator. */
public final class OrderRefusedException extends RuntimeException {
    OrderRefusedException(String message) {
        super(message, null, false, false);
    }

    static void require(boolean condition, Supplier<String> problem) {
        if (!condition) {
            throw new OrderRefusedException(problem.get());
        }
    }
}
