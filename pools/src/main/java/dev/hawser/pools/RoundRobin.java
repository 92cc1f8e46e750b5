package dev.hawser.pools;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A queue in which payers take turns, so that an item waits for one of each other payer's at most. Not thread-safe. */
public final class RoundRobin<T> {
    /** Only payers with items, next turn first. */
    private final Map<Payer, Deque<T>> queues = new LinkedHashMap<>();

    public void add(Payer payer, T item) {
        queues.computeIfAbsent(payer, absent -> new ArrayDeque<>()).add(item);
    }

    /** Ahead of the payer's own items. It changes nobody's turn. */
    public void addFirst(Payer payer, T item) {
        queues.computeIfAbsent(payer, absent -> new ArrayDeque<>()).addFirst(item);
    }

    public int size(Payer payer) {
        Deque<T> queue = queues.get(payer);
        return queue == null ? 0 : queue.size();
    }

    /** The first item of the next payer that is {@code ready}, or null if there is none. */
    public @Nullable T poll(Predicate<Payer> ready) {
        for (Map.Entry<Payer, Deque<T>> next : queues.entrySet()) {
            if (ready.test(next.getKey())) {
                return takeTurn(next.getKey(), next.getValue());
            }
        }
        return null;
    }

    private T takeTurn(Payer payer, Deque<T> queue) {
        queues.remove(payer);
        T item = queue.remove();
        if (!queue.isEmpty()) {
            queues.put(payer, queue);
        }
        return item;
    }
}
