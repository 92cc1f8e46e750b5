package dev.hawser.storage.catalog;

import java.util.stream.IntStream;

/** The slots of a replica's {@link PendingRuns}, in order: a ring, since they leave at the front and are cut at the back. */
final class BatchQueue {
    private static final int FEW = 4;

    /** Nearly always the only one, so it is here and not a cache miss away. The ring holds those after it. */
    private int front;
    private int[] ring = new int[FEW];
    private int head;
    private int size;

    boolean isEmpty() {
        return size == 0;
    }

    int size() {
        return size;
    }

    int first() {
        return front;
    }

    int last() {
        return get(size - 1);
    }

    int get(int at) {
        return at == 0 ? front : ring[cell(at)];
    }

    private int cell(int at) {
        return (head + at) & (ring.length - 1);
    }

    void add(int slot) {
        if (size >= FEW && size == ring.length) {
            ring = IntStream.range(0, 2 * size).map(this::get).toArray();
            head = 0;
        }
        if (size == 0) {
            front = slot;
        } else {
            ring[cell(size)] = slot;
        }
        size++;
    }

    void removeFirst() {
        if (--size == 0) {
            return;
        }
        front = get(1);
        head = cell(1);
        if (size == 1 && ring.length > FEW * FEW) {
            ring = new int[FEW];
            head = 0;
        }
    }

    int removeLast() {
        return get(--size);
    }
}
