package dev.hawser.storage;

import java.util.concurrent.Executor;

/**
 * What a store borrows, since it has no threads of its own. Each executor is given one task at a time, so both may be
 * pools that many stores share. Neither may run a task inside {@code execute}, or interrupt one.
 *
 * @param writer encodes, indexes, writes and syncs the log; a delay here delays every commit
 * @param background writes and merges indexes, gives space back, and scrubs
 * @param onProgress called when {@link Store#synced()}, the backlog or the health has changed: on any thread, and
 *        perhaps before opening has returned
 * @param sealsAreReal false only for the test of a stored folder whose seals sign nothing
 */
public record StoreHost(Executor writer, Executor background, Runnable onProgress, boolean sealsAreReal) {
    public StoreHost(Executor writer, Executor background, Runnable onProgress) {
        this(writer, background, onProgress, true);
    }
}
