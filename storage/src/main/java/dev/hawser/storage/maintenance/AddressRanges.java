package dev.hawser.storage.maintenance;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** A set of log addresses. Thread-safe. */
final class AddressRanges {
    /** The end of each range, by its start. No two touch. */
    private final NavigableMap<Long, Long> ends = new TreeMap<>();

    /** Returns whether any of these addresses was new. */
    synchronized boolean add(long from, long to) {
        Map.Entry<Long, Long> before = ends.floorEntry(from);
        if (before != null && before.getValue() >= to) {
            return false;
        }
        long start = before != null && before.getValue() >= from ? before.getKey() : from;
        NavigableMap<Long, Long> joined = ends.subMap(start, true, to, true);
        long end = joined.isEmpty() ? to : Math.max(to, joined.lastEntry().getValue());
        joined.clear();
        ends.put(start, end);
        return true;
    }

    synchronized void remove(long from, long to) {
        add(from, to);
        Map.Entry<Long, Long> around = Objects.requireNonNull(ends.floorEntry(from));
        ends.remove(around.getKey());
        if (around.getKey() < from) {
            ends.put(around.getKey(), from);
        }
        if (around.getValue() > to) {
            ends.put(to, around.getValue());
        }
    }

    /** The first address in the set from this one on, or {@link Long#MAX_VALUE}. */
    synchronized long next(long address) {
        Map.Entry<Long, Long> before = ends.floorEntry(address);
        return before != null && address < before.getValue()
                ? address
                : Objects.requireNonNullElse(ends.higherKey(address), Long.MAX_VALUE);
    }

    boolean contains(long address) {
        return next(address) == address;
    }

    synchronized boolean isEmpty() {
        return ends.isEmpty();
    }

    /** A copy of the part between two addresses, as the end of each range by its start. */
    synchronized NavigableMap<Long, Long> between(long from, long to) {
        NavigableMap<Long, Long> part = new TreeMap<>();
        for (long at = next(from); at < to;) {
            long end = Math.min(to, Objects.requireNonNull(ends.floorEntry(at)).getValue());
            part.put(at, end);
            at = next(end);
        }
        return part;
    }
}
