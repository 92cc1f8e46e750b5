package dev.hawser.storage.catalog;

import dev.hawser.storage.index.BatchSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A replica's uncommitted runs, in order: a ring, since they leave at the front and are cut at the back. */
final class BatchQueue {
    private static final int FEW = 4;

    /** Nearly always the only one, so it is here and not a cache miss away. The ring holds those after it. */
    private StoredReplica.@Nullable Pending front;
    private StoredReplica.@Nullable Pending[] ring = new StoredReplica.Pending[FEW];
    private int head;
    private int size;
    private final RunMemory memory;

    BatchQueue(RunMemory memory) {
        this.memory = memory;
    }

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
        return Objects.requireNonNull(at == 0 ? front : ring[slot(at)]);
    }

    private void set(int at, StoredReplica.@Nullable Pending pending) {
        if (at == 0) {
            front = pending;
        } else {
            ring[slot(at)] = pending;
        }
    }

    private int slot(int at) {
        return (head + at) & (ring.length - 1);
    }

    void add(StoredReplica.Pending pending) {
        if (size >= FEW && size == ring.length) {
            ring = toList().toArray(new StoredReplica.Pending[2 * size]);
            ring[0] = null;
            head = 0;
        }
        set(size++, pending);
        memory.held(pending.batch());
    }

    void removeFirst() {
        memory.released(first().batch());
        if (--size == 0) {
            front = null;
            return;
        }
        front = get(1);
        set(1, null);
        head = slot(1);
        if (size == 1 && ring.length > FEW * FEW) {
            ring = new StoredReplica.Pending[FEW];
            head = 0;
        }
    }

    StoredReplica.Pending removeLast() {
        StoredReplica.Pending last = last();
        set(--size, null);
        memory.released(last.batch());
        return last;
    }

    /** The run that holds an entry, or null. */
    @Nullable
    BatchSummary holding(long index) {
        int at = find(index);
        return at < 0 ? null : get(at).batch();
    }

    /** The first few spilled runs that begin by this index. */
    List<BatchSummary> spilled(long through, int most) {
        List<BatchSummary> found = new ArrayList<>(0);
        for (int at = 0; at < size && found.size() < most && get(at).batch().firstIndex() <= through; at++) {
            if (get(at).batch().isSpilled()) {
                found.add(get(at).batch());
            }
        }
        return found;
    }

    /** Puts a run's summary in the place of its spilled one, unless that run has been replaced. */
    void restore(BatchSummary whole) {
        int at = find(whole.firstIndex());
        if (at >= 0 && get(at).batch().isSpilled() && get(at).batch().address() == whole.address()) {
            set(at, new StoredReplica.Pending(whole, get(at).firstSample(), get(at).endSample()));
            memory.held(whole);
        }
    }

    private int find(long index) {
        for (int low = 0, high = size - 1; low <= high;) {
            int middle = (low + high) >>> 1;
            BatchSummary batch = get(middle).batch();
            if (index < batch.firstIndex()) {
                high = middle - 1;
            } else if (index > batch.lastIndex()) {
                low = middle + 1;
            } else {
                return middle;
            }
        }
        return -1;
    }

    List<StoredReplica.Pending> toList() {
        return size == 0 ? List.of() : IntStream.range(0, size).mapToObj(this::get).toList();
    }
}
