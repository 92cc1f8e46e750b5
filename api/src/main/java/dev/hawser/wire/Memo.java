package dev.hawser.wire;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Remembers a bounded number of things that can be worked out again. Thread-safe. */
public final class Memo<K, V> {
    private static final int CAPACITY = 250_000;
    /** An entry takes a few hundred bytes, so a memo takes under a sixteenth of the heap. */
    private static final int HEAP_PER_ENTRY = 8192;

    private final Map<K, V> known = new ConcurrentHashMap<>();
    private final long capacity;

    public Memo() {
        this(CAPACITY);
    }

    private Memo(long capacity) {
        this.capacity = capacity;
    }

    /** For entries that others can cause. */
    public static <K, V> Memo<K, V> sizedByHeap() {
        return new Memo<>(Math.min(CAPACITY, Runtime.getRuntime().maxMemory() / HEAP_PER_ENTRY));
    }

    public @Nullable V get(K key) {
        return known.get(key);
    }

    public void put(K key, V value) {
        if (known.size() >= capacity) {
            // A few more misses cost less than tracking use would cost every hit.
            known.keySet().removeIf(old -> ThreadLocalRandom.current().nextInt(8) == 0);
        }
        known.put(key, value);
    }
}
