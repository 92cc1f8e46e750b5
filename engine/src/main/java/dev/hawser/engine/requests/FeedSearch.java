package dev.hawser.engine.requests;

import dev.hawser.api.FeedFilter;
import dev.hawser.api.Request;
import dev.hawser.engine.history.History;
import dev.hawser.engine.history.NeedsArchiveException;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Sought;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.storage.Store;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells one page of a feed which entries it need not look at. It speaks for all that was committed before it was made. */
final class FeedSearch {
    /** A prefix with more streams than this is found by reading the tenant's entries. */
    private static final int MOST_STREAMS = 64;
    /** So is one whose reader is this near the end, where that costs less than looking up its streams. */
    private static final int FEW_ENTRIES = 8;

    private final History history;
    private final int shard;
    private final Sought sought;
    private final boolean timed;
    /** Null unless the feed has only these few streams. */
    private final @Nullable List<StreamWalk> streams;

    FeedSearch(Store store, History history, Request.Feed feed, @Nullable Id128 tenant, long from, long committed) {
        this.history = history;
        shard = feed.shard();
        FeedFilter filter = feed.filter();
        timed = filter.hasTimes();
        sought = new Sought(tenant, filter.since() == null ? Long.MIN_VALUE : filter.since().toEpochMilli(),
                filter.until() == null ? Long.MAX_VALUE : filter.until().minusNanos(1).toEpochMilli());
        List<String> names = tenant == null ? null : fewNames(store, history, feed, tenant, from, committed);
        streams = tenant == null || names == null
                ? null
                : names.stream().map(name -> new StreamWalk(store, history, feed.shard(),
                        UnsequencedAppend.streamKey(tenant, name), from)).toList();
        if (streams != null && streams.size() == 1 && next(from) != Long.MAX_VALUE) {
            streams.getFirst().expect(feed.limit());
        }
    }

    private static @Nullable List<String> fewNames(Store store, History history, Request.Feed feed, Id128 tenant,
            long from, long committed) {
        String prefix = feed.filter().prefix();
        if (feed.stream() != null) {
            return feed.stream().startsWith(prefix) ? List.of(feed.stream()) : List.of();
        } else if (prefix.isEmpty() || committed - from < FEW_ENTRIES || !store.listsAllStreams()) {
            return null;
        }
        try {
            List<String> names = history
                    .streams(feed.shard(), tenant, prefix.getBytes(StandardCharsets.UTF_8), MOST_STREAMS + 1).stream()
                    .takeWhile(name -> name.startsWith(prefix)).toList();
            return names.size() > MOST_STREAMS ? null : names;
        } catch (NeedsArchiveException coldNames) {
            // A reader that is past all that is trimmed must not stop with the archive.
            if (from <= store.trims().trimmed(feed.shard())) {
                throw coldNames;
            }
            return null;
        }
    }

    /** Whether {@link #next} knows single entries, and not only stretches of them. */
    boolean isExact() {
        return streams != null;
    }

    /** An index, not below {@code from}, before which no entry from there on has an event of the feed. */
    long next(long from) {
        long first = streams == null || timed ? history.skipTo(shard, sought, from) : from;
        if (streams == null) {
            return first;
        }
        long least = Long.MAX_VALUE;
        for (StreamWalk stream : streams) {
            least = Math.min(least, stream.next(first));
        }
        return least;
    }
}
