package dev.hawser.archive.store;

import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Named, immutable objects: a folder or a bucket. Nothing that it says is believed, so a caller checks what it reads.
 * It has no way to delete or replace an object.
 *
 * <p>Every call may wait for a long time, is safe from any thread, and fails with {@link StoreException}. A name is
 * parts joined by slashes, and names sort as strings.
 */
public interface ObjectStore extends AutoCloseable {
    record Item(String name, long size) {}

    record Part(String name, long offset, int length) {}

    /**
     * Stores the object durably, unless the name is taken: then it changes nothing, and returns. A call that fails may
     * have stored it too. Only reading it back shows what the name holds.
     */
    void put(String name, Content content);

    /** Exactly those bytes of the object. */
    byte[] get(String name, long offset, int length);

    /** As {@link #put} for each, in any order or at once. */
    default void putAll(Map<String, Content> objects) {
        objects.forEach(this::put);
    }

    /** As {@link #get} for each, in any order or at once. */
    default List<byte[]> getAll(List<Part> parts) {
        return parts.stream().map(part -> get(part.name, part.offset, part.length)).toList();
    }

    /** The same into one array, part after part. After a failure, a call that was left behind may still write to it. */
    default void getAll(List<Part> parts, byte[] into) {
        int next = 0;
        for (Part part : parts) {
            get(part, into, next);
            next += part.length;
        }
    }

    /** The same for one. */
    default void get(Part part, byte[] into, int from) {
        System.arraycopy(get(part.name, part.offset, part.length), 0, into, from, part.length);
    }

    /** The object from an offset to its end. Closing the stream early does not fetch the rest. */
    InputStream open(String name, long offset);

    /**
     * The next few objects under a folder, at any depth, in order. A page of any length may have another after it:
     * only an empty one is the end.
     *
     * @param folder empty, or ending in a slash
     * @param after empty, or a name that need not exist
     */
    List<Item> list(String folder, String after);

    /** Every object under a folder that the store admits to, after a name. */
    default List<Item> listAll(String folder, String after) {
        return stream(folder, after).toList();
    }

    /** Every object under each folder, in any order or at once. */
    default List<List<Item>> listEach(List<String> folders) {
        return folders.stream().map(folder -> listAll(folder, "")).toList();
    }

    /** As {@link #listAll}, a page at a time. */
    default Stream<Item> stream(String folder, String after) {
        return Stream.iterate(orderedPage(folder, after), page -> !page.isEmpty(),
                page -> orderedPage(folder, page.getLast().name())).flatMap(List::stream);
    }

    private List<Item> orderedPage(String folder, String after) {
        List<Item> page = list(folder, after);
        String last = after;
        for (Item item : page) {
            if (!item.name().startsWith(folder) || item.name().compareTo(last) <= 0) {
                throw StoreException.wrong(folder, "its listing is out of order");
            }
            last = item.name();
        }
        return page;
    }

    @Override
    default void close() {}
}
