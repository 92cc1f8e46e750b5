package dev.hawser.engine.history;

/** A task that shares its threads with short ones has read too much. It begins again among the scans, in its payer's turn. */
public final class NeedsTurnException extends RuntimeException {
    NeedsTurnException() {
        super(null, null, false, false);
    }
}
