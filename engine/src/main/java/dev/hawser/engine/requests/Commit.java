package dev.hawser.engine.requests;

import dev.hawser.protocol.log.EntryView;
import dev.hawser.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Whom a newly committed entry of a tenant concerns.
 *
 * @param owner the high half of the tenant's id
 * @param streams null if the entry was not read
 */
public record Commit(long index, long owner, @Nullable List<String> streams) {
    /** A batch shares its threads with short reads. */
    private static final int MOST_ENTRIES = 1024;
    private static final int MOST_BYTES = 256 << 10;

    /** All of them from some index through another. */
    public record Batch(List<Commit> commits, long through) {}

    /** The first few after an index, or null if one is trimmed or damaged. It may wait for the disk. */
    static @Nullable Batch read(Store store, int shard, long after, long committed, LongPredicate needsStreams) {
        List<Commit> commits = new ArrayList<>();
        long index = after;
        try {
            for (long bytes = 0; index < Math.min(committed, after + MOST_ENTRIES) && bytes < MOST_BYTES;) {
                long owner = Pages.indexed(shard, store.slot(shard, ++index)).owner();
                if (owner != 0 && needsStreams.test(owner)) {
                    EntryView entry = Pages.indexed(shard, store.view(shard, index));
                    bytes += entry.weight();
                    commits.add(new Commit(index, owner,
                            IntStream.range(0, entry.sections()).mapToObj(entry::stream).toList()));
                } else if (owner != 0) {
                    commits.add(new Commit(index, owner, null));
                }
            }
        } catch (RuntimeException | InternalError forEachReaderToMeet) {
            return null;
        }
        return new Batch(commits, index);
    }
}
