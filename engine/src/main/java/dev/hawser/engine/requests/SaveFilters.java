package dev.hawser.engine.requests;

import dev.hawser.api.Request;
import dev.hawser.archive.shard.StreamHead;
import dev.hawser.engine.history.History;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.pools.Payer;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.storage.StoredBase;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * After each trim, has a shard's leader fetch the filters of the positions whose saves have ids that do not rise. In an outage of the
 * store it can then still tell nearly every new save from a late repeat. On the loop.
 */
final class SaveFilters {
    private static final int MOST_POSITIONS = 1024;
    private static final long LOOK_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** After a failure. And in any case, since pages drive each other out of the caches, and a purge empties them. */
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final HostedShard shard;
    private final ShardSet set;
    private final Loop loop;
    /** Each position's tenant, by its key. The last was saved last. */
    private final LinkedHashMap<Id128, Payer> positions = new LinkedHashMap<>();
    private final Queue<Map.Entry<Id128, Payer>> due = new ArrayDeque<>();
    private @Nullable StoredBase fetchedFor;
    private long fetchedAt;

    SaveFilters(HostedShard shard, ShardSet set) {
        this.shard = shard;
        this.set = set;
        loop = set.loop;
    }

    /** For a save that may follow this version. Away from the loop, since it may wait for the disk. */
    void note(History history, PendingAppend save, long version) {
        if (version == 0 || save.expectedVersion != Request.Append.ANY_VERSION) {
            return;
        }
        UnsequencedAppend events = save.unsequenced;
        byte[] before = SavedPosition.save(history, shard.id, events.streamKey(), version).id()
                .getBytes(StandardCharsets.UTF_8);
        if (StreamHead.compareIds(events.eventIds().getFirst(), before) < 0) {
            loop.post(() -> watch(events.streamKey(), save.payer()));
        }
    }

    private void watch(Id128 position, Payer tenant) {
        if (positions.isEmpty()) {
            lookIn(LOOK_NANOS);
        }
        if (positions.putLast(position, tenant) == null && fetchedFor != null && due.size() < MOST_POSITIONS) {
            due.add(Map.entry(position, tenant));
        }
        if (positions.size() > MOST_POSITIONS) {
            positions.pollFirstEntry();
        }
    }

    private void lookIn(long nanos) {
        set.waits.until(loop.now() + nanos, this::look, this::look);
    }

    private void look() {
        StoredBase base = loop.store.trims().base(shard.id);
        if (shard.isDropped() || !shard.replica.leads()) {
            positions.clear();
            due.clear();
            fetchedFor = null;
            return;
        } else if (due.isEmpty() && base != null
                && (!base.equals(fetchedFor) || loop.now() - fetchedAt > RETRY_NANOS)) {
            fetchedAt = loop.now();
            fetchedFor = base;
            positions.forEach((position, tenant) -> due.add(Map.entry(position, tenant)));
        }
        Map.Entry<Id128, Payer> next = due.poll();
        if (next == null) {
            lookIn(LOOK_NANOS);
            return;
        }
        loop.platform.offload(next.getValue(), () -> {
            var _ = set.histories.read(next.getValue(), history -> history.fetchFilters(shard.id, next.getKey()))
                    .whenComplete((_, failure) -> loop.post(() -> lookIn(failure == null ? 0 : RETRY_NANOS)));
        });
    }
}
