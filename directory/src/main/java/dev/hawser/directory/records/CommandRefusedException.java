package dev.hawser.directory.records;

import java.util.function.Supplier;

/** An order that cannot be applied. The message says why, for the operator. */
public final class CommandRefusedException extends RuntimeException {
    public CommandRefusedException(String message) {
        super(message, null, false, false);
    }

    public static void require(boolean condition, Supplier<String> problem) {
        if (!condition) {
            throw new CommandRefusedException(problem.get());
        }
    }
}
