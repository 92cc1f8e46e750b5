package dev.hawser.storage.catalog;

import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.index.Index;
import dev.hawser.storage.log.Log;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Spreads the writing of index files over time. The replicas of a shard fill their memtables together, so at full speed
 * a majority's syncs would all wait behind a merge. Instead each row that is indexed pays for copying a few.
 */
public final class IndexPace {
    /** A row is copied once for each level, so this keeps up with eight. */
    private static final int COPIES_PER_ROW = 8;
    private static final int SECTIONS = 3;
    private static final int MOST_SAVED_STEPS = 2;

    private final Log log;
    private final Index index;
    private final int rowsPerStep;
    private final AtomicInteger steps = new AtomicInteger();
    private int rows;

    public IndexPace(Log log, Index index, StoreSettings settings) {
        this.log = log;
        this.index = index;
        rowsPerStep = settings.indexStepRows() / (COPIES_PER_ROW * SECTIONS);
    }

    /** Counts rows that were added to the memtable, and returns whether they have earned a step. */
    public boolean earn(int added) {
        rows += added;
        int earned = rows / rowsPerStep;
        if (earned > 0) {
            rows -= earned * rowsPerStep;
            steps.updateAndGet(saved -> Math.min(saved, MOST_SAVED_STEPS) + earned);
        }
        return earned > 0;
    }

    /** A step is free while the log has nothing to write, or when the index is so late that it holds writes back. */
    public boolean mayStep() {
        return steps.getAndUpdate(saved -> Math.max(0, saved - 1)) > 0 || log.synced() == log.tail()
                || index.overdueBytes() > 0;
    }
}
