package dev.hawser.restore;

import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.SavedReplica;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.HardState;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoreHost;
import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.StoredBase;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.impl.LogStore;
import dev.hawser.wire.WireReader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writes a {@link Seed} to a store, whose work runs on this thread. The running node fetches each shard's heads, since only it can
 * learn where the archive is by then.
 */
final class Planter {
    private static final long BACKLOG_BYTES = 8 << 20;

    private final Hash cluster;
    private final Queue<Runnable> storeTasks = new ArrayDeque<>();

    Planter(Hash cluster) {
        this.cluster = cluster;
    }

    /** Writes become durable in order, so a second try goes on from where each log ends. */
    void plant(Seed seed, Disk disk, int node, StoreSettings settings) throws IOException {
        Store store = LogStore.open(disk, cluster, node, settings,
                new StoreHost(storeTasks::add, storeTasks::add, () -> {}));
        try (store) {
            Map<Integer, SavedReplica> saved = store.takeRecovered();
            if (!isPlanted(seed, store) && !isBegun(seed, saved, store)) {
                throw new IOException("the data folder " + disk + " holds a history that is not this restore's, such as"
                        + " a drill's; move it away, and start the node again with an empty one");
            }
            for (Seed.Replica replica : seed.replicas()) {
                plant(replica, saved, store);
            }
            for (int next = store.directoryRecordCount(); next < seed.deltas().size(); next++) {
                store.addDirectoryRecord(Restored.encode(seed.deltas().get(next)));
            }
        }
        requireWell(store);
    }

    /**
     * The last entry is written last and founds the era, so no other restore has it. The node may have run since, and have
     * filled a new disk from its peers, in another order.
     */
    private boolean isPlanted(Seed seed, Store store) {
        LogPosition founding = seed.deltas().getLast().entries().getLast().position();
        return IntStream.range(0, store.directoryRecordCount()).mapToObj(store::directoryRecord)
                .filter(Objects::nonNull).map(record -> WireReader.whole(record, in -> Delta.read(cluster, in)))
                .anyMatch(delta -> delta.entries().stream().anyMatch(entry -> entry.position().equals(founding)));
    }

    /** Whether the store holds nothing but a part of the seed. Every restore of an archive gives out the same node ids. */
    private static boolean isBegun(Seed seed, Map<Integer, SavedReplica> saved, Store store) {
        Map<Integer, Seed.Replica> due = seed.replicas().stream()
                .collect(Collectors.toMap(replica -> replica.log().getFirst().shard(), replica -> replica));
        return IntStream.range(0, store.directoryRecordCount()).allMatch(number -> holdsRecord(seed, number, store))
                && saved.entrySet().stream().allMatch(
                        each -> due.containsKey(each.getKey()) && endsIn(due.get(each.getKey()), each.getValue()));
    }

    private static boolean holdsRecord(Seed seed, int number, Store store) {
        return number < Math.min(seed.deltas().size(), store.directoryRecordCount())
                && Arrays.equals(store.directoryRecord(number), Restored.encode(seed.deltas().get(number)));
    }

    private static boolean endsIn(Seed.Replica replica, SavedReplica saved) {
        LogPosition end = saved.tail().isEmpty() ? saved.committed() : saved.tail().getLast().getLast();
        Cut.Certified certified = replica.base();
        return end.index() == 0 || (certified != null && certified.base().end().equals(end))
                || replica.log().stream().anyMatch(batch -> batch.end().equals(end));
    }

    private void plant(Seed.Replica replica, Map<Integer, SavedReplica> saved, Store store) throws IOException {
        int shard = replica.log().getFirst().shard();
        SavedReplica before = saved.get(shard);
        long next = before == null ? 1 : before.committed().index() + 1;
        if (before == null) {
            store.save(shard, HardState.FOUNDING);
        }
        Cut.Certified certified = replica.base();
        if (certified != null && next <= certified.base().end().index()) {
            Base base = certified.base();
            store.rebase(new StoredBase(certified.certificate(), base, base.end()));
            next = base.end().index() + 1;
        }
        for (SealedBatch batch : replica.log()) {
            next = batch.firstIndex() == next ? commit(batch, store) : next;
        }
    }

    /** Returns the index after it. */
    private long commit(SealedBatch batch, Store store) throws IOException {
        store.append(batch);
        store.commit(batch.shard(), batch.end().index());
        if (store.backlogBytes() > BACKLOG_BYTES) {
            store.flush();
            while (store.backlogBytes() > 0 && !storeTasks.isEmpty()) {
                storeTasks.remove().run();
            }
            requireWell(store);
        }
        return batch.end().index() + 1;
    }

    private static void requireWell(Store store) throws IOException {
        if (store.health() != Store.Health.OK) {
            throw new IOException(store.trouble());
        }
    }
}
