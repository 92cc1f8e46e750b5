package dev.hawser.storage;

/** {@link Store#inMemory()} does not have the answer. Ask the store itself, on a thread that may wait for the disk. */
public final class NotInMemoryException extends RuntimeException {
    /** It is no fault, and is thrown often, so it has no stack trace. */
    private NotInMemoryException() {
        super(null, null, false, false);
    }

    /** A {@code new} in the thrower's own class would discard the compiled lookups when it first ran. */
    public static NotInMemoryException create() {
        return new NotInMemoryException();
    }
}
