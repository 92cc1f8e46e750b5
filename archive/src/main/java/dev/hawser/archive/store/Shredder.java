package dev.hawser.archive.store;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Deletes from a store. Only {@code archive purge} has one, under its own credentials, and no node does. Every call may wait,
 * is safe from any thread, and fails with {@link StoreException}.
 */
public interface Shredder {
    /**
     * Bytes that the store keeps under a name.
     *
     * @param version empty if the store has none
     * @param size negative if the store gives none, as for a delete marker
     */
    record Copy(String name, String version, long size) {
        /**
         * Whether that is what an upload to a folder leaves until it ends, or a copy of that in a bucket. An upload that is still under
         * way fails if this is deleted.
         */
        public boolean isUnfinished() {
            return name.startsWith(".", name.lastIndexOf('/') + 1) && name.endsWith(".partial");
        }
    }

    /** Part of a listing, which goes on at {@code next}. That is empty at its end. */
    record Page(List<Copy> copies, List<String> next) {
        /** From a page of a plain listing. */
        public static Page of(List<ObjectStore.Item> items) {
            return new Page(items.stream().map(item -> new Copy(item.name(), "", item.size())).toList(),
                    items.isEmpty() ? List.of() : List.of(items.getLast().name()));
        }
    }

    /** Some of {@link #copies}. {@code from} is empty, or an earlier page's {@code next}. */
    Page page(String folder, List<String> from);

    /** All that lies under a folder, at any depth, with each old version and delete marker, and what an interrupted upload has left. */
    default List<Copy> copies(String folder) {
        List<Copy> copies = new ArrayList<>();
        Set<List<String>> asked = new HashSet<>();
        for (List<String> from = List.of(); asked.add(from);) {
            Page page = page(folder, from);
            copies.addAll(page.copies);
            from = page.next;
            if (from.isEmpty()) {
                return copies;
            }
        }
        throw StoreException.wrong("folder " + folder, "its listing does not end");
    }

    /** For good. One that is gone already is no failure. */
    void delete(Copy copy);
}
