package dev.hawser.wire;

import java.lang.ref.SoftReference;
import java.util.function.Supplier;

/**
 * A buffer for each thread, used again and again. A new array of a megabyte goes straight to the old generation, and a
 * few hundred of them start a collection. The collector may take these buffers back when the heap is short.
 */
public final class Scratch<T> {
    @SuppressWarnings("ThreadLocalUsage") // each Scratch is itself kept in a static field
    private final ThreadLocal<SoftReference<T>> local = new ThreadLocal<>();
    private final Supplier<T> initial;

    public Scratch(Supplier<T> initial) {
        this.initial = initial;
    }

    public T get() {
        SoftReference<T> kept = local.get();
        T buffer = kept == null ? null : kept.get();
        return buffer == null ? replace(initial.get()) : buffer;
    }

    /** Keeps this buffer in place of the thread's last, and returns it. */
    public T replace(T buffer) {
        local.set(new SoftReference<>(buffer));
        return buffer;
    }
}
