package dev.hawser.directory;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of values that hold their own keys, for one writer and any number of readers. It has no entry objects
 * and no removal: every node keeps every tenant and credential, so their size counts.
 */
final class Table<K, V> {
    private final Function<V, K> keyOf;
    private volatile AtomicReferenceArray<@Nullable V> slots = new AtomicReferenceArray<>(16);
    private final AtomicInteger size = new AtomicInteger();

    Table(Function<V, K> keyOf) {
        this.keyOf = keyOf;
    }

    @Nullable
    V get(K key) {
        AtomicReferenceArray<@Nullable V> seen = slots;
        for (int slot = home(seen, key);; slot = (slot + 1) & (seen.length() - 1)) {
            V value = seen.get(slot);
            if (value == null || keyOf.apply(value).equals(key)) {
                return value;
            }
        }
    }

    void put(V value) {
        if (size.get() >= slots.length() / 3 * 2) {
            AtomicReferenceArray<@Nullable V> larger = new AtomicReferenceArray<>(slots.length() * 2);
            values().forEach(each -> store(larger, each));
            slots = larger;
        }
        if (store(slots, value)) {
            size.incrementAndGet();
        }
    }

    int size() {
        return size.get();
    }

    Stream<V> values() {
        AtomicReferenceArray<@Nullable V> seen = slots;
        return IntStream.range(0, seen.length()).boxed().flatMap(slot -> Stream.ofNullable(seen.get(slot)));
    }

    /** Returns whether the key was new. */
    private boolean store(AtomicReferenceArray<@Nullable V> into, V value) {
        K key = keyOf.apply(value);
        for (int slot = home(into, key);; slot = (slot + 1) & (into.length() - 1)) {
            V old = into.get(slot);
            if (old == null || keyOf.apply(old).equals(key)) {
                into.set(slot, value);
                return old == null;
            }
        }
    }

    private int home(AtomicReferenceArray<@Nullable V> in, K key) {
        // Names such as t1, t2, t3 have consecutive hash codes; the multiplication spreads them.
        return (int) ((key.hashCode() * 0x9E3779B97F4A7C15L) >>> 33) & (in.length() - 1);
    }
}
