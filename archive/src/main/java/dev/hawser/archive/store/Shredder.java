package dev.hawser.archive.store;

import java.util.List;

/**
 * Deletes from a store. Only {@code archive purge} has one, under its own credentials, and no node does. Every call may wait,
 * is safe from any thread, and fails with {@link StoreException}.
 */
public interface Shredder {
    /**
     * Bytes that the store keeps under a name.
     *
     * @param version empty if the store has none
     */
    record Copy(String name, String version, long size) {}

    /** All that lies directly in a folder, with each old version and delete marker, and what an interrupted upload has left. */
    List<Copy> copies(String folder);

    /** Whether that is what an upload leaves until it ends. One that is still under way fails if this is deleted. */
    default boolean isUnfinished(Copy copy) {
        return false;
    }

    /** For good. One that is gone already is no failure. */
    void delete(Copy copy);
}
