package dev.hawser.directory.accounts;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of values that hold their own keys, for one writer and any number of readers. It has no entry objects
 * and no removal: every node keeps every tenant and credential, so their size counts.
 */
public final class KeyedTable<K, V> {
    /** A slot's hash is written before its value. It saves a lookup from visiting other keys' values, which are cold. */
    private record Slots<V>(AtomicReferenceArray<@Nullable V> values, AtomicIntegerArray hashes) {
        Slots(int length) {
            this(new AtomicReferenceArray<>(length), new AtomicIntegerArray(length));
        }
    }

    private final Function<V, K> keyOf;
    private volatile Slots<V> slots = new Slots<>(16);
    /** Each key's first value, in the order of adding. It is written before {@link #size}, and read after it. */
    private volatile AtomicReferenceArray<V> added = new AtomicReferenceArray<>(16);
    private final AtomicInteger size = new AtomicInteger();

    public KeyedTable(Function<V, K> keyOf) {
        this.keyOf = keyOf;
    }

    @Nullable
    public V get(K key) {
        Slots<V> seen = slots;
        int slot = find(seen, key);
        return slot < 0 ? null : seen.values.get(slot);
    }

    public void put(V value) {
        if (size.get() >= slots.values.length() / 3 * 2) {
            Slots<V> larger = new Slots<>(slots.values.length() * 2);
            AtomicReferenceArray<V> longer = new AtomicReferenceArray<>(larger.values.length() / 3 * 2);
            for (int place = 0; place < size.get(); place++) {
                longer.set(place, latest(place));
                store(larger, longer.get(place));
            }
            slots = larger;
            added = longer;
        }
        if (store(slots, value)) {
            added.set(size.get(), value);
            size.incrementAndGet();
        }
    }

    public int size() {
        return size.get();
    }

    /** The values of the keys that are there now, in the order in which those were added. */
    public List<V> values() {
        return new ListView<>(size.get(), this::latest);
    }

    /** The same as they are now, whatever is put later. For the writer's thread, which it costs one copy of an array. */
    public List<V> snapshot() {
        Slots<V> copy = new Slots<>(new AtomicReferenceArray<>(slots.values.length()), slots.hashes);
        for (int slot = 0; slot < copy.values.length(); slot++) {
            copy.values.setPlain(slot, slots.values.getPlain(slot));
        }
        AtomicReferenceArray<V> order = added;
        return new ListView<>(size.get(),
                place -> Objects.requireNonNull(copy.values.get(find(copy, keyOf.apply(order.get(place))))));
    }

    private V latest(int place) {
        return Objects.requireNonNull(get(keyOf.apply(added.get(place))));
    }

    /** Returns whether the key was new. */
    private boolean store(Slots<V> into, V value) {
        K key = keyOf.apply(value);
        int found = find(into, key);
        int slot = found < 0 ? ~found : found;
        into.hashes.set(slot, hash(key));
        into.values.set(slot, value);
        return found < 0;
    }

    /** The key's slot, or the complement of the free one where it would go. */
    private int find(Slots<V> in, K key) {
        int hash = hash(key);
        int mask = in.values.length() - 1;
        for (int slot = hash & mask;; slot = (slot + 1) & mask) {
            V value = in.values.get(slot);
            if (value == null) {
                return ~slot;
            }
            if (in.hashes.get(slot) == hash && keyOf.apply(value).equals(key)) {
                return slot;
            }
        }
    }

    static int hash(Object key) {
        // Names such as t1, t2, t3 have consecutive hash codes; the multiplication spreads them.
        return (int) ((key.hashCode() * 0x9E3779B97F4A7C15L) >>> 33);
    }
}
