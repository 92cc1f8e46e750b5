package dev.hawser.restore;

/** The archive, as it is, cannot be restored. The message is for the operator. */
public final class RestoreException extends RuntimeException {
    public RestoreException(String message) {
        super(message);
    }
}
