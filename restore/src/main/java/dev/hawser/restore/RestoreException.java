package dev.hawser.restore;

/** The archive, as it is, cannot be restored. The message is for the operator. */
public sealed class RestoreException extends RuntimeException permits ForkException {
    public RestoreException(String message) {
        super(message);
    }
}
