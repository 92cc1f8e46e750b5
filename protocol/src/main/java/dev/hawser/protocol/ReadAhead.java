package dev.hawser.protocol;

import org.jspecify.annotations.Nullable;

/**
 * Brings what a pass over many items will need into the processor's cache. Payloads empty that cache between any two turns
 * of the loop. An object that is found by following a pointer then costs 200 ns, and one of many that are read together 30.
 * It changes nothing, so a {@link Peek} that misses an object costs only time. See journal/per-entry-cost.md.
 */
public final class ReadAhead {
    /** With fewer, the passes cost more than they save. */
    private static final int LEAST_ITEMS = 4;

    /** Written so that the compiler keeps the reads, and next to never so that threads do not share a line. */
    @SuppressWarnings("UnusedVariable")
    private static int kept;

    /** Reads a field of each object that is {@code depth} pointers from the item, and returns any sum of what it read. */
    public interface Peek<T> {
        long at(T item, int depth);
    }

    private ReadAhead() {}

    /** One depth at a time, so that no read waits for another. */
    public static <T> void of(@Nullable T[] items, int depths, Peek<T> peek) {
        long sum = 0;
        for (int depth = 0; depth < depths && items.length >= LEAST_ITEMS; depth++) {
            for (T item : items) {
                sum += item == null ? 0 : peek.at(item, depth);
            }
        }
        if (sum == Long.MIN_VALUE) {
            kept++;
        }
    }

    /** For a {@link Peek}: reads a field that is a pointer, without following it. */
    public static long field(@Nullable Object pointer) {
        return pointer == null ? 0 : 1;
    }
}
