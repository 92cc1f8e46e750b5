package dev.hawser.engine.recovery;

import dev.hawser.archive.purge.ChosenLog;
import dev.hawser.archive.purge.UnkeptErasures;
import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.Directory;
import dev.hawser.engine.history.Histories;
import dev.hawser.engine.history.History;
import dev.hawser.engine.removals.ErasureKeeper;
import dev.hawser.pools.Payer;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Removal;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;

/**
 * This node's log of a shard, for a thread that may wait. What it has trimmed needs the archive.
 *
 * @param await waits for an answer
 */
public record HeldCopy(Histories histories, Directory directory, int shard,
        Predicate<CompletableFuture<Boolean>> await) implements UnkeptErasures.Copy {
    @Override
    public boolean has(LogPosition entry) {
        return ask(history -> history.has(shard, entry));
    }

    @Override
    public boolean hides(Removal erasure) {
        return !ErasureKeeper.hasTenant(directory, erasure) || ask(history -> history.isErased(shard, erasure));
    }

    /** See {@link ChosenLog#served}. */
    public long served(LogCopy copy) {
        long index = copy.last().index();
        long firstFork = copy.madeIn().forks().stream().mapToLong(fork -> fork.from().index()).min().orElse(index);
        while (index > firstFork && needsNoService(index)) {
            index--;
        }
        return index;
    }

    private boolean needsNoService(long index) {
        return ask(history -> {
            Entry entry = history.entry(shard, index);
            return entry != null && ChosenLog.needsNoService(entry);
        });
    }

    private boolean ask(Predicate<History> question) {
        try {
            return await.test(histories.read(Payer.OPERATORS, question::test));
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof StoreException cause ? cause : failure;
        }
    }
}
