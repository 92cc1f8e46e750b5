package dev.hawser.storage.catalog;

import dev.hawser.storage.index.BatchSummary;

/** Bounds the heap that all replicas' uncommitted runs of several entries take. For the recorder. */
public final class RunMemory {
    private final long mostBytes;
    private long bytes;

    RunMemory(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** The summary of a copied run as it is to be kept: whole, or spilled. */
    public BatchSummary fit(BatchSummary batch) {
        return bytes + bytes(batch) <= mostBytes ? batch : batch.spilled();
    }

    void held(BatchSummary batch) {
        if (batch.entries() > 1) {
            bytes += bytes(batch);
        }
    }

    void released(BatchSummary batch) {
        if (batch.entries() > 1) {
            bytes -= bytes(batch);
        }
    }

    private static long bytes(BatchSummary batch) {
        return batch.isSpilled() ? 0 : (long) batch.words().length * Long.BYTES;
    }
}
