package dev.hawser.wire;

/** Bytes that are not a valid encoding. Carries no stack trace, so that a flood of them is cheap. */
public final class MalformedException extends RuntimeException {
    public MalformedException(String message) {
        super(message, null, false, false);
    }
}
