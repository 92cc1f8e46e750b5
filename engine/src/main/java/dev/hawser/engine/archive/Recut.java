package dev.hawser.engine.archive;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.ArchivedLog;
import dev.hawser.archive.shard.ArchivedLog.Piece;
import dev.hawser.archive.shard.Volume;
import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Stretch;
import dev.hawser.wire.MalformedException;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fills a buffer with a volume that was cut before. The same entries have several forms, since a volume's last ones were cut
 * before the rest of their run had committed.
 *
 * @param first the volume's first index
 */
record Recut(Loop loop, ShardObjects objects, long first, Volume volume) {
    static final int GUESSES = 2;

    /** Returns whether this log gives the very bytes that the base's index describes. */
    boolean byIndex(Base base) {
        PageReader pages = new PageReader(objects.shard(), objects, PageReader.cacheForScans(1));
        volume.clear();
        long next = first;
        for (Piece piece : new ArchivedLog(objects.cluster(), base, pages, pages).restOfVolume(first)) {
            SealedBatch batch = batch(next);
            Stretch stretch = Stream.of(joined(next), asRun(batch), batch).filter(Objects::nonNull)
                    .filter(form -> volume.isPage(form, piece.page())).findFirst().orElse(null);
            if (stretch == null) {
                return false;
            }
            volume.add(stretch);
            next = piece.last() + 1;
        }
        return true;
    }

    /** Without an index, only the base that follows shows whether it is right. Returns false if this log lacks the entries. */
    boolean byGuess(long last, int guess) {
        // The records of the last run were joined only if all of it had committed.
        long joinedThrough = guess == 0 ? last - last % Run.MAX_ENTRIES : last;
        volume.clear();
        for (long next = first; next <= last;) {
            Run run = joined(next);
            Stretch stretch = run;
            if (next > joinedThrough || (run != null && run.end().index() > last)) {
                stretch = asRun(batch(next));
            }
            stretch = stretch == null ? batch(next) : stretch;
            if (stretch == null) {
                return false;
            }
            volume.add(stretch);
            next = stretch.end().index() + 1;
        }
        return true;
    }

    private @Nullable Run joined(long index) {
        return loop.store.copy(objects.shard(), index);
    }

    private @Nullable SealedBatch batch(long index) {
        SealedBatch stored = loop.store.run(objects.shard(), index);
        return stored == null ? null : stored.from(index);
    }

    private @Nullable Run asRun(@Nullable SealedBatch batch) {
        try {
            return batch != null && batch.entries().size() > 1 && batch.entries().size() <= Run.MAX_ENTRIES
                    ? Run.of(loop.cluster(), batch)
                    : null;
        } catch (MalformedException noRun) {
            return null;
        }
    }
}
