package dev.hawser.engine.requests;

import dev.hawser.api.Limits;
import dev.hawser.engine.history.History;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.EntryView;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.log.Usage;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts what tenants' removals cover. Only the entries say that, so each call reads a bounded part, and the next goes on from
 * there. A count is never too high. It may wait for the disk or the archive.
 */
final class RemovedUsage {
    private static final int MOST_STEPS = 20_000;
    private static final int NAMES_AT_ONCE = 256;

    /**
     * A pass through a tenant's streams, in the order of their names.
     *
     * @param lastRemoval the shard's, when the pass began
     * @param stream where it goes on, at {@code version}; null once it has ended
     * @param before what the pass before it found
     */
    private record Pass(long lastRemoval, @Nullable String stream, long version, Usage found, Usage before) {
        Pass at(@Nullable String name, long next, Usage more) {
            return new Pass(lastRemoval, name, next, found.plus(more), before);
        }

        Usage most() {
            return found.events() >= before.events() ? found : before;
        }
    }

    private final Map<HostedShard, Map<Id128, Pass>> passes = Collections.synchronizedMap(new WeakHashMap<>());

    Usage of(History history, HostedShard shard, Id128 tenant) {
        long lastRemoval = history.rulings(shard.id).lastRemoval();
        if (lastRemoval == 0) {
            return Usage.NONE;
        }
        Map<Id128, Pass> kept = passes.computeIfAbsent(shard, _ -> new ConcurrentHashMap<>());
        Pass pass = kept.get(tenant);
        if (pass == null || pass.lastRemoval > lastRemoval) {
            pass = new Pass(lastRemoval, "", 1, Usage.NONE, Usage.NONE);
        }
        Iterator<String> names = Collections.emptyIterator();
        for (int step = 0; step < MOST_STEPS && !history.hasHadItsTurn(); step++) {
            String stream = pass.stream;
            if (stream == null && pass.lastRemoval == lastRemoval) {
                break;
            }
            Pass next = stream == null
                    ? new Pass(lastRemoval, "", 1, Usage.NONE, pass.found)
                    : countEntry(history, shard.id, tenant, stream, pass);
            if (next == null && !names.hasNext()) {
                names = history
                        .streams(shard.id, tenant, (stream + "\0").getBytes(StandardCharsets.UTF_8), NAMES_AT_ONCE)
                        .iterator();
            }
            pass = next != null ? next : pass.at(names.hasNext() ? names.next() : null, 1, Usage.NONE);
            kept.put(tenant, pass);
        }
        return pass.most();
    }

    /** Null if the stream has no more that is removed. */
    private static @Nullable Pass countEntry(History history, int shard, Id128 tenant, String stream, Pass pass) {
        Id128 key = UnsequencedAppend.streamKey(tenant, stream);
        Store.Head head = history.head(shard, key);
        long through = head.version() == Removal.ERASED_VERSION
                ? head.index()
                : Removed.expiredThrough(history.rulings(shard), tenant, stream);
        if (through == 0 || pass.version > head.version() || stream.startsWith(Limits.RESERVED_PREFIX)) {
            return null;
        }
        long index = history.findVersion(shard, key, pass.version);
        if (index == 0 || index > through) {
            return null;
        }
        EntryView entry = Pages.indexed(shard, history.view(shard, index));
        int section = entry.sectionOf(stream, pass.version);
        if (section < 0) {
            throw new DamagedException(shard, 0);
        }
        return pass.at(stream, pass.version + entry.events(section),
                new Usage(entry.events(section), entry.dataBytes(section)));
    }
}
