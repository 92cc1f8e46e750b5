package dev.hawser.storage.catalog;

import dev.hawser.storage.index.BatchSummary;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A replica's uncommitted runs, in order: a ring, since they leave at the front and are cut at the back. */
final class BatchQueue {
    private static final int FEW = 4;

    private StoredReplica.@Nullable Pending[] ring = new StoredReplica.Pending[FEW];
    private int head;
    private int size;

    boolean isEmpty() {
        return size == 0;
    }

    StoredReplica.Pending first() {
        return get(0);
    }

    StoredReplica.Pending last() {
        return get(size - 1);
    }

    private StoredReplica.Pending get(int at) {
        return Objects.requireNonNull(ring[slot(at)]);
    }

    private int slot(int at) {
        return (head + at) & (ring.length - 1);
    }

    void add(StoredReplica.Pending pending) {
        if (size == ring.length) {
            ring = toList().toArray(new StoredReplica.Pending[2 * size]);
            head = 0;
        }
        ring[slot(size++)] = pending;
    }

    void removeFirst() {
        ring[head] = null;
        head = slot(1);
        if (--size == 0 && ring.length > FEW * FEW) {
            ring = new StoredReplica.Pending[FEW];
            head = 0;
        }
    }

    StoredReplica.Pending removeLast() {
        StoredReplica.Pending last = last();
        ring[slot(--size)] = null;
        return last;
    }

    /** The run that holds an entry, or null. */
    @Nullable
    BatchSummary holding(long index) {
        for (int low = 0, high = size - 1; low <= high;) {
            int middle = (low + high) >>> 1;
            BatchSummary batch = get(middle).batch();
            if (index < batch.firstIndex()) {
                high = middle - 1;
            } else if (index > batch.lastIndex()) {
                low = middle + 1;
            } else {
                return batch;
            }
        }
        return null;
    }

    List<StoredReplica.Pending> toList() {
        return size == 0 ? List.of() : IntStream.range(0, size).mapToObj(this::get).toList();
    }
}
