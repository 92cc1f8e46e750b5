package dev.hawser.storage;

/** A count has read as much as one call may. The next call goes on from there. */
public final class UnfinishedCountException extends RuntimeException {
    public UnfinishedCountException() {
        super(null, null, false, false);
    }
}
