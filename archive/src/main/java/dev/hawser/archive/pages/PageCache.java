package dev.hawser.archive.pages;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What was last used, up to a size. Safe from any thread. */
public final class PageCache {
    private record Held(Object value, int bytes) {}

    private final long capacity;
    private final Map<Object, Held> held = new LinkedHashMap<>(16, 0.75f, true);
    private long bytes;
    private long reserved;

    public PageCache(long capacity) {
        this.capacity = capacity;
    }

    long capacity() {
        return capacity;
    }

    public synchronized @Nullable Object get(Object key) {
        Held found = held.get(key);
        return found == null ? null : found.value;
    }

    public synchronized void put(Object key, Object value, int weight) {
        remove(key);
        held.put(key, new Held(value, weight));
        bytes += weight;
        for (Iterator<Held> oldest = held.values().iterator(); bytes > capacity;) {
            bytes -= oldest.next().bytes;
            oldest.remove();
        }
    }

    /** For what is being fetched in order to be put here. Returns false if that would be more than all the room. */
    synchronized boolean reserve(long more) {
        boolean fits = reserved + more <= capacity;
        reserved += fits ? more : 0;
        return fits;
    }

    synchronized void release(long fewer) {
        reserved -= fewer;
    }

    synchronized void remove(Object key) {
        Held gone = held.remove(key);
        bytes -= gone == null ? 0 : gone.bytes;
    }
}
