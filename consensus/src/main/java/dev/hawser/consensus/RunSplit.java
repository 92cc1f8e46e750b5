package dev.hawser.consensus;

import dev.hawser.peer.gate.Rejection;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.SealedBatch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a log is cut inside an uncommitted run, which has a seal only on its last entry. The run is replaced whole: its
 * entries before the cut are stored again, under the seal that the leader has for them. They go in one record, so a crash
 * leaves either that or the run, and loses none of them.
 *
 * @param batches from the run's first entry on
 */
record RunSplit(List<SealedBatch> batches) {
    /**
     * Null if the log needs no such cut, or the message does not go back far enough for it.
     *
     * @param fresh the message from its first entry that the log lacks
     */
    static @Nullable RunSplit of(RaftLog log, List<SealedBatch> message, List<SealedBatch> fresh) {
        long lastKept = fresh.getFirst().firstIndex() - 1;
        if (lastKept >= log.lastIndex() || lastKept < log.committedIndex() || log.canCutAfter(lastKept)) {
            return null;
        }
        long first = log.beforeRunOf(lastKept) + 1;
        if (message.getFirst().firstIndex() > first) {
            return null;
        }
        List<Entry> entries = new ArrayList<>();
        List<SealedBatch> batches = new ArrayList<>();
        for (SealedBatch batch : message) {
            if (batch.firstIndex() > lastKept) {
                batches.add(batch);
            } else if (batch.end().index() >= first) {
                entries.addAll(batch.from(first).entries());
                if (batch.end().index() >= lastKept) {
                    batches.add(new SealedBatch(entries, batch.seal()));
                }
            }
        }
        return entries.size() <= SealedBatch.MAX_ENTRIES && batches.getFirst().weight() <= SealedBatch.MAX_WEIGHT
                ? new RunSplit(batches)
                : null;
    }

    long cutAfter() {
        return batches.getFirst().firstIndex() - 1;
    }

    /** The log holds the entries, but has yet to see this seal. */
    @Nullable
    Rejection checkSealer(RaftLog log) {
        return AppendRules.checkSealer(log.activeConfigurationAt(cutAfter()), batches.getFirst().seal());
    }
}
