package dev.hawser.engine.history;

/** The answer is only in the archive. Ask again through {@link Histories#fetch}, on a thread that may wait for it. */
public final class NeedsArchiveException extends RuntimeException {
    /** It is no fault, so it has no stack trace. */
    NeedsArchiveException() {
        super(null, null, false, false);
    }
}
