package dev.hawser.storage.catalog;

import java.util.stream.IntStream;

/**
 * The slots of a replica's {@link PendingRuns}, in order: a ring, since they leave at the front and are cut at the back. It is
 * inherited, so that it lies within the {@link StoredReplica}.
 */
abstract sealed class TailSlots permits StoredReplica {
    private static final int FEW = 4;

    /** Nearly always the only ones, so they are here and not a cache miss away. The ring holds those after them. */
    private int first;
    private int second;
    private int[] ring = new int[FEW];
    private int head;
    private int size;

    boolean hasNoTail() {
        return size == 0;
    }

    int tailRuns() {
        return size;
    }

    int firstSlot() {
        return first;
    }

    int lastSlot() {
        return slot(size - 1);
    }

    int slot(int at) {
        return at == 0 ? first : at == 1 ? second : ring[cell(at)];
    }

    private int cell(int at) {
        return (head + at) & (ring.length - 1);
    }

    void addSlot(int slot) {
        if (size >= FEW && size == ring.length) {
            ring = IntStream.range(0, 2 * size).map(this::slot).toArray();
            head = 0;
        }
        if (size == 0) {
            first = slot;
        } else if (size == 1) {
            second = slot;
        } else {
            ring[cell(size)] = slot;
        }
        size++;
    }

    void removeFirstSlot() {
        first = second;
        if (--size < 2) {
            return;
        }
        second = slot(2);
        head = cell(1);
        if (size == 2 && ring.length > FEW * FEW) {
            ring = new int[FEW];
            head = 0;
        }
    }

    int removeLastSlot() {
        return slot(--size);
    }
}
