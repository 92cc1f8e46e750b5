package dev.hawser.archive.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** A store that never fails, for the simulator and for tests. */
public final class MemoryStore implements ObjectStore, Shredder {
    private static final int PAGE_ITEMS = 1000;

    private final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();

    /** The objects themselves, to damage or remove as the store's owner could. */
    public NavigableMap<String, byte[]> objects() {
        return objects;
    }

    @Override
    public void put(String name, Content content) {
        try (InputStream in = content.open()) {
            objects.putIfAbsent(name, in.readAllBytes());
        } catch (IOException e) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE, "cannot read what was to be " + name, e);
        }
    }

    @Override
    public byte[] get(String name, long offset, int length) {
        byte[] bytes = object(name);
        if (offset + length > bytes.length) {
            throw StoreException.tooShort(name);
        }
        return Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
    }

    @Override
    public InputStream open(String name, long offset) {
        byte[] bytes = object(name);
        int from = (int) Math.min(offset, bytes.length);
        return new ByteArrayInputStream(bytes, from, bytes.length - from);
    }

    private byte[] object(String name) {
        byte[] bytes = objects.get(name);
        if (bytes == null) {
            throw StoreException.missing(name);
        }
        return bytes;
    }

    @Override
    public List<Item> list(String folder, String after) {
        return objects.tailMap(after.compareTo(folder) > 0 ? after : folder, false).entrySet().stream()
                .takeWhile(each -> each.getKey().startsWith(folder)).limit(PAGE_ITEMS)
                .map(each -> new Item(each.getKey(), each.getValue().length)).toList();
    }

    @Override
    public Shredder.Page page(String folder, List<String> from) {
        return Shredder.Page.of(list(folder, from.isEmpty() ? "" : from.getFirst()));
    }

    @Override
    public void delete(Shredder.Copy copy) {
        objects.remove(copy.name());
    }
}
