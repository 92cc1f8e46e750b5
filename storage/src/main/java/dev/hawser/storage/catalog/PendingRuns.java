package dev.hawser.storage.catalog;

import dev.hawser.protocol.log.Ruling;
import dev.hawser.storage.index.BatchSummary;
import dev.hawser.storage.index.Summaries;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All replicas' uncommitted runs, each in a numbered slot of some arrays. Slots are taken in turn, so a block's entries
 * lie side by side, and the processor fetches them ahead when they commit. A run of one ordinary entry is <em>flat</em>: its summary lies in the
 * slot, and there is no object for it. Any other slot holds its last entry's location, and refers to a {@link BatchSummary}.
 *
 * <p>The recorder changes it. Another thread may read a slot under the lock of the replica that has it.
 */
public final class PendingRuns {
    private static final int FIRST_INDEX = 0;
    /** 0 if the run is flat. */
    private static final int ENTRIES = 1;
    private static final int SAMPLES = 2;
    private static final int SUMMARY = 3;
    private static final int SLOT_WORDS = 32;
    private static final int PAGE_SLOTS = 64;

    private record Page(long[] words, @Nullable BatchSummary[] batches) {}

    private final long mostBytes;
    private volatile Page[] pages = {};
    private int slots;
    private final BitSet taken = new BitSet();
    private int used;
    private int next;
    /** Of the summaries of runs of several entries. */
    private long bytes;

    PendingRuns(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** The summary of a copied run as it is to be kept: whole, or spilled if such summaries take too much of the heap. */
    public BatchSummary fit(BatchSummary batch) {
        return bytes + bytes(batch) <= mostBytes ? batch : batch.spilled();
    }

    private static long bytes(BatchSummary batch) {
        return batch.isSpilled() || batch.entries() == 1 ? 0 : (long) batch.words().length * Long.BYTES;
    }

    int hold(BatchSummary batch) {
        if (batch.entries() == 1 && !batch.isSpilled() && batch.words().length <= SLOT_WORDS - SUMMARY) {
            return hold(batch.firstIndex(), batch.words(), 0);
        }
        int slot = take(batch.firstIndex(), batch.entries());
        batch.location(batch.lastIndex()).write(words(slot), at(slot));
        replace(slot, batch);
        return slot;
    }

    /** Copies one of some {@link Summaries}. */
    int hold(long index, long[] summaries, int from) {
        int length = Summaries.length(summaries, from);
        if (length > SLOT_WORDS - SUMMARY) {
            return hold(BatchSummary.of(index, summaries, from));
        }
        int slot = take(index, 0);
        System.arraycopy(summaries, from, words(slot), at(slot), length);
        return slot;
    }

    private int take(long firstIndex, int entries) {
        int slot = taken.nextClearBit(next);
        if (slot == slots || slot > 4L * used + PAGE_SLOTS) {
            slot = used < slot / 2 ? taken.nextClearBit(0) : addPage();
        }
        taken.set(slot);
        next = slot + 1;
        used++;
        long[] words = words(slot);
        words[start(slot) + FIRST_INDEX] = firstIndex;
        words[start(slot) + ENTRIES] = entries;
        return slot;
    }

    /** Returns its first slot. */
    private int addPage() {
        int page = slots / PAGE_SLOTS;
        Page[] all = page < pages.length ? pages : Arrays.copyOf(pages, 2 * page + 1);
        all[page] = new Page(new long[PAGE_SLOTS * SLOT_WORDS], new BatchSummary[PAGE_SLOTS]);
        pages = all;
        slots += PAGE_SLOTS;
        return page * PAGE_SLOTS;
    }

    /** Of a run that is not flat. */
    void replace(int slot, @Nullable BatchSummary batch) {
        @Nullable
        BatchSummary[] batches = pages[slot / PAGE_SLOTS].batches;
        BatchSummary before = batches[slot % PAGE_SLOTS];
        bytes += (batch == null ? 0 : bytes(batch)) - (before == null ? 0 : bytes(before));
        batches[slot % PAGE_SLOTS] = batch;
    }

    void release(int slot) {
        if (!isFlat(slot)) {
            replace(slot, null);
        }
        taken.clear(slot);
        used--;
    }

    /** Gives back the memory that a backlog took, as far as the last slot that is in use. */
    public void shrink() {
        if (slots > PAGE_SLOTS && used < slots / 8) {
            pages = Arrays.copyOf(pages, Math.ceilDiv(taken.length(), PAGE_SLOTS));
            slots = pages.length * PAGE_SLOTS;
            next = 0;
        }
    }

    int slots() {
        return slots;
    }

    void claimed(int slot, int firstSample, int endSample) {
        words(slot)[start(slot) + SAMPLES] = (long) firstSample << Integer.SIZE | endSample;
    }

    boolean isFlat(int slot) {
        return words(slot)[start(slot) + ENTRIES] == 0;
    }

    boolean isSpilled(int slot) {
        return !isFlat(slot) && batch(slot).isSpilled();
    }

    boolean isControl(int slot) {
        return isFlat(slot) ? Summaries.isControl(words(slot), at(slot)) : batch(slot).isControl();
    }

    @Nullable
    Ruling ruling(int slot) {
        return isFlat(slot) ? Summaries.ruling(words(slot), at(slot)) : batch(slot).ruling();
    }

    long firstIndex(int slot) {
        return words(slot)[start(slot) + FIRST_INDEX];
    }

    long lastIndex(int slot) {
        long[] words = words(slot);
        return words[start(slot) + FIRST_INDEX] + Math.max(0, words[start(slot) + ENTRIES] - 1);
    }

    /** From {@link #at} on, it has the location of the run's last entry, with which a flat run's summary begins. */
    long[] words(int slot) {
        return pages[slot / PAGE_SLOTS].words;
    }

    static int at(int slot) {
        return start(slot) + SUMMARY;
    }

    private static int start(int slot) {
        return slot % PAGE_SLOTS * SLOT_WORDS;
    }

    BatchSummary batch(int slot) {
        return isFlat(slot)
                ? BatchSummary.of(firstIndex(slot), words(slot), at(slot))
                : Objects.requireNonNull(pages[slot / PAGE_SLOTS].batches[slot % PAGE_SLOTS]);
    }

    StoredReplica.Pending pending(int slot) {
        long samples = words(slot)[start(slot) + SAMPLES];
        return new StoredReplica.Pending(batch(slot), (int) (samples >>> Integer.SIZE), (int) samples);
    }
}
