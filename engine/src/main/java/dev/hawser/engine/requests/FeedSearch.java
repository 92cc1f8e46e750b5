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
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Tells one page of a feed which entries it need not look at. It speaks for all that was committed before it was made. */
final class FeedSearch {
    /** A prefix with more streams than this is found by reading the tenant's entries. */
    private static final int MOST_STREAMS = 1024;
    private static final int MOST_ARCHIVED_STREAMS = 64;
    /** Looking up a stream, or a tenant's rows, costs about as much as reading so many entries, so a reader near the end looks up fewer. */
    private static final int FEW_ENTRIES = 4;

    private record Next(long index, StreamWalk stream) {}

    private final History history;
    private final int shard;
    private final Sought sought;
    /** Whether the tenant's rows can tell more than the entries themselves soon would. */
    private final boolean skips;
    /** The feed's streams, by an index before which each has no more entries. Null unless it has only a few. */
    private final @Nullable PriorityQueue<Next> streams;

    FeedSearch(Store store, History history, Request.Feed feed, @Nullable Id128 tenant, long from, long committed) {
        this.history = history;
        shard = feed.shard();
        FeedFilter filter = feed.filter();
        sought = new Sought(tenant, filter.since() == null ? Long.MIN_VALUE : filter.since().toEpochMilli(),
                filter.until() == null ? Long.MAX_VALUE : filter.until().minusNanos(1).toEpochMilli());
        List<String> names = tenant == null ? null : fewNames(store, history, feed, tenant, from, committed);
        skips = (filter.hasTimes() || (tenant != null && names == null))
                && (committed - from >= FEW_ENTRIES || from <= store.trims().trimmed(shard));
        if (tenant == null || names == null) {
            streams = null;
            return;
        }
        streams = new PriorityQueue<>(Comparator.comparingLong(Next::index));
        for (String name : names) {
            streams.add(new Next(0, new StreamWalk(store, history, shard, UnsequencedAppend.streamKey(tenant, name))));
        }
        if (names.size() == 1 && next(from) != Long.MAX_VALUE) {
            streams.element().stream.expect(feed.limit());
        }
    }

    private static @Nullable List<String> fewNames(Store store, History history, Request.Feed feed, Id128 tenant,
            long from, long committed) {
        String prefix = feed.filter().prefix();
        boolean inArchive = from <= store.trims().trimmed(feed.shard());
        int most = (int) Math.min(inArchive ? MOST_ARCHIVED_STREAMS : MOST_STREAMS,
                (committed - from) / FEW_ENTRIES);
        if (feed.stream() != null) {
            return feed.stream().startsWith(prefix) ? List.of(feed.stream()) : List.of();
        } else if (prefix.isEmpty() || most == 0 || !store.listsAllStreams()) {
            return null;
        }
        try {
            // The names after the prefix's last are listed in vain, so it asks for few at first.
            for (int asked = Math.min(most, 4);; asked = Math.min(most, 4 * asked)) {
                List<String> names = history
                        .streams(feed.shard(), tenant, prefix.getBytes(StandardCharsets.UTF_8), asked + 1)
                        .stream().takeWhile(name -> name.startsWith(prefix)).toList();
                if (names.size() <= asked || asked == most) {
                    return names.size() > most ? null : names;
                }
            }
        } catch (NeedsArchiveException coldNames) {
            // A reader that is past all that is trimmed must not stop with the archive.
            if (inArchive) {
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
        long first = skips ? history.skipTo(shard, sought, from) : from;
        if (streams == null) {
            return first;
        }
        // A page that runs out here reads the tenant's entries instead. If the archive was slow, the next finds these lookups in the cache.
        while (!streams.isEmpty() && streams.element().index < first && !history.hasHadItsTurn()) {
            StreamWalk stream = streams.remove().stream;
            streams.add(new Next(stream.next(first), stream));
        }
        return streams.isEmpty() ? Long.MAX_VALUE : Math.max(first, streams.element().index);
    }
}
