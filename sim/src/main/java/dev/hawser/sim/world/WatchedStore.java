package dev.hawser.sim.world;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.BlockSeal;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EntryView;
import dev.hawser.protocol.log.Rulings;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SavedReplica;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Sought;
import dev.hawser.protocol.log.Usage;
import dev.hawser.protocol.quorum.HardState;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Pacer;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoreReads;
import dev.hawser.storage.StoredBase;
import dev.hawser.storage.Trims;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The real store, with a record beside it of what each replica has written and what a sync has covered. */
public final class WatchedStore implements Store {
    /** Heads lack so many events, as while the index is taking in an entry with several appends to one stream. */
    public int headsBehind;

    /** One replica's writes. */
    public static final class Shadow {
        public final List<History.Fact> log = new ArrayList<>();
        /** How much of the log a crash must not take away. */
        public int synced;
        public int committed;
        public HardState syncedHardState = HardState.LOST;
        /** Saves in which the replica itself stops counting. A restart may find one that no sync has covered. */
        public int lossesUnsynced;
        private int cuts;
    }

    /** Stands for a bug, or for a fault that the store knows nothing of. */
    public static final class InjectedError extends RuntimeException {
    }

    private record Flush(long ticket, List<Runnable> effects) {}

    private final World world;
    private final Boot boot;
    private final Store store;
    private Pacer pacer = Pacer.NONE;
    private final Map<Integer, SavedReplica> recovered;
    private final Map<Integer, Shadow> shadows = new TreeMap<>();
    private long entriesViewed;
    private final ArrayDeque<Flush> flushes = new ArrayDeque<>();
    private List<Runnable> unflushed = new ArrayList<>();
    private boolean readsFail;
    private Runnable beforeEntry = () -> {};

    WatchedStore(World world, Boot boot, Store store) {
        this.world = world;
        this.boot = boot;
        this.store = store;
        recovered = store.takeRecovered();
        recovered.forEach(this::recover);
    }

    private void recover(int shard, SavedReplica saved) {
        Shadow shadow = shadow(shard);
        LogPosition last = saved.tail().isEmpty() ? saved.committed() : saved.tail().getLast().getLast();
        for (History.Fact fact = world.history.fact(last.hash()); fact != null; fact = fact.before) {
            fact.syncedBy.set(boot.node());
            shadow.log.addFirst(fact);
        }
        if (shadow.log.size() != last.index()) {
            throw new Violation("recovery", boot + " recovered " + Words.of(last) + ", which nobody wrote");
        }
        shadow.synced = shadow.log.size();
        shadow.committed = (int) saved.committed().index();
        shadow.syncedHardState = saved.hardState();
    }

    /** By shard. */
    public Map<Integer, Shadow> shadows() {
        return shadows;
    }

    public Shadow shadow(int shard) {
        return shadows.computeIfAbsent(shard, _ -> new Shadow());
    }

    /** Whether every write so far is durable. */
    public boolean isIdle() {
        synced();
        return flushes.isEmpty() && unflushed.isEmpty() && store.backlogBytes() == 0;
    }

    @Override
    public Map<Integer, SavedReplica> takeRecovered() {
        return recovered;
    }

    @Override
    public void append(Block block, BitSet entries, BlockSeal seal) {
        entries.stream().forEach(entry -> {
            record(world.network.blocks.batch(block, entry, seal.onRoot()));
            world.tell(watcher -> watcher.took(boot, block, entry));
        });
        store.append(block, entries, seal);
    }

    @Override
    public void append(SealedBatch batch) {
        record(batch);
        store.append(batch);
    }

    @Override
    public void append(Run run) {
        record(run.batch());
        world.reach(Landmark.RUN_COPIED, boot);
        store.append(run);
    }

    @Override
    public long committableNow(int shard, long index) {
        return store.committableNow(shard, index);
    }

    @Override
    public Runnable readBack(int shard) {
        world.reach(Landmark.SPILLED_RUN_READ_BACK, boot);
        return store.readBack(shard);
    }

    @Override
    public @Nullable Run copy(int shard, long from) {
        return store.copy(shard, from);
    }

    @Override
    public int runEntries() {
        return store.runEntries();
    }

    @Override
    public @Nullable Span span(int shard, long index) {
        return store.span(shard, index);
    }

    private void record(SealedBatch batch) {
        world.tell(watcher -> watcher.storing(boot, batch));
        Shadow shadow = shadow(batch.shard());
        int kept = (int) batch.first().index() - 1;
        if (kept < shadow.log.size()) {
            if (shadow.log.get(kept).entry.hash().equals(batch.first().hash())) {
                world.reach(Landmark.RUN_SPLIT, boot);
            }
            shadow.log.subList(kept, shadow.log.size()).clear();
            shadow.synced = Math.min(shadow.synced, kept);
            shadow.cuts++;
            world.reach(Landmark.TRUNCATION, boot);
        }
        List<History.Fact> facts = batch.entries().stream()
                .map(entry -> world.history.stored(boot, entry, batch.seal()))
                .toList();
        shadow.log.addAll(facts);
        int cuts = shadow.cuts;
        unflushed.add(() -> {
            facts.forEach(fact -> fact.syncedBy.set(boot.node()));
            shadow.synced = shadow.cuts == cuts ? kept + facts.size() : shadow.synced;
        });
    }

    @Override
    public void save(int shard, HardState hardState) {
        Shadow shadow = shadow(shard);
        shadow.lossesUnsynced += hardState.lostData() ? 1 : 0;
        unflushed.add(() -> {
            shadow.syncedHardState = hardState;
            shadow.lossesUnsynced -= hardState.lostData() ? 1 : 0;
        });
        store.save(shard, hardState);
    }

    @Override
    public void commit(int shard, long index) {
        Shadow shadow = shadow(shard);
        world.history.commit(boot, shadow.log, (int) index);
        shadow.committed = (int) index;
        store.commit(shard, index);
    }

    @Override
    public void rebase(StoredBase base) {
        world.tell(watcher -> watcher.rebasing(boot, base));
        Shadow shadow = shadow(base.base().shard());
        if (shadow.committed < base.base().end().index()) {
            List<History.Fact> before = List.copyOf(shadow.log.subList(0, shadow.synced));
            shadow.log.clear();
            // It may ack the base's end at once, since that is committed, and the archive has it.
            for (History.Fact fact = world.history.fact(base.base().end().hash()); fact != null; fact = fact.before) {
                fact.syncedBy.set(boot.node());
                shadow.log.addFirst(fact);
            }
            int length = shadow.log.size();
            shadow.synced = (int) IntStream.range(0, Math.min(before.size(), length))
                    .takeWhile(at -> before.get(at).equals(shadow.log.get(at))).count();
            int cuts = ++shadow.cuts;
            unflushed.add(() -> shadow.synced = shadow.cuts == cuts ? length : shadow.synced);
        }
        store.rebase(base);
    }

    @Override
    public Rulings rulings(int shard) {
        return store.rulings(shard);
    }

    @Override
    public Trims trims() {
        return store.trims();
    }

    @Override
    public void wipe(Set<Integer> shards) {
        store.wipe(shards);
    }

    @Override
    public void drop(int shard) {
        shadows.remove(shard);
        world.reach(Landmark.REPLICA_DROPPED, boot);
        world.tell(watcher -> watcher.dropping(boot, shard));
        store.drop(shard);
    }

    @Override
    public boolean repair(SealedBatch batch) {
        boolean repaired = store.repair(batch);
        if (repaired) {
            world.tell(watcher -> watcher.repaired(boot, batch));
            world.reach(Landmark.ENTRY_REPAIRED, boot);
        }
        return repaired;
    }

    @Override
    public long flush() {
        long ticket = store.flush();
        if (!unflushed.isEmpty()) {
            flushes.add(new Flush(ticket, unflushed));
            unflushed = new ArrayList<>();
        }
        return ticket;
    }

    @Override
    public long synced() {
        long synced = store.synced();
        while (!flushes.isEmpty() && flushes.getFirst().ticket <= synced) {
            flushes.removeFirst().effects.forEach(Runnable::run);
        }
        return synced;
    }

    @Override
    public void addDirectoryRecord(byte[] directoryRecord) {
        store.addDirectoryRecord(directoryRecord);
    }

    @Override
    public void dropDirectoryRecords(int from) {
        store.dropDirectoryRecords(from);
    }

    @Override
    public void expectRecoveries() {
        store.expectRecoveries();
    }

    @Override
    public void paceWith(Pacer chosen) {
        pacer = chosen;
        store.paceWith(chosen);
    }

    public Pacer pacer() {
        return pacer;
    }

    @Override
    public void tick() {
        store.tick();
    }

    @Override
    public @Nullable DamagedException pollDamage() {
        return store.pollDamage();
    }

    @Override
    public List<String> mend(int shardCount) {
        return store.mend(shardCount);
    }

    @Override
    public List<Integer> damagedDirectoryRecords() {
        return store.damagedDirectoryRecords();
    }

    @Override
    public boolean hasDamage() {
        return store.hasDamage();
    }

    @Override
    public void repairDirectoryRecord(int number, byte[] directoryRecord) {
        store.repairDirectoryRecord(number, directoryRecord);
    }

    @Override
    public long backlogBytes() {
        return store.backlogBytes();
    }

    @Override
    public Health health() {
        return store.health();
    }

    @Override
    public boolean needsReopening() {
        return store.needsReopening();
    }

    @Override
    public long spareBytes() {
        return store.spareBytes();
    }

    @Override
    public String trouble() {
        return store.trouble();
    }

    @Override
    public StoreReads inMemory() {
        if (readsFail) {
            throw new InjectedError();
        }
        return store.inMemory();
    }

    @Override
    public @Nullable Slot slot(int shard, long index) {
        return store.slot(shard, index);
    }

    @Override
    public Head head(int shard, Id128 streamKey) {
        if (readsFail) {
            throw new InjectedError();
        }
        Head head = store.head(shard, streamKey);
        return headsBehind == 0 ? head : new Head(head.version() - headsBehind, head.index());
    }

    @Override
    public long findVersion(int shard, Id128 streamKey, long version) {
        return store.findVersion(shard, streamKey, version);
    }

    @Override
    public Head headInMemory(int shard, long keyHigh, long keyLow, long after) {
        if (readsFail) {
            throw new InjectedError();
        }
        return store.headInMemory(shard, keyHigh, keyLow, after);
    }

    @Override
    public boolean lacksEvent(int shard, long keyHigh, long keyLow, long after) {
        return store.lacksEvent(shard, keyHigh, keyLow, after);
    }

    @Override
    public long skipTo(int shard, Sought sought, long from) {
        return store.skipTo(shard, sought, from);
    }

    @Override
    public Usage usage(int shard, Id128 tenant, long after, long through) {
        return store.usage(shard, tenant, after, through);
    }

    @Override
    public long findEvent(int shard, Id128 eventKey) {
        return store.findEvent(shard, eventKey);
    }

    @Override
    public List<String> streams(int shard, Id128 tenantId, byte[] from, int limit) {
        return store.streams(shard, tenantId, from, limit);
    }

    @Override
    public boolean listsAllStreams() {
        return store.listsAllStreams();
    }

    @Override
    public @Nullable EntryView view(int shard, long index) {
        entriesViewed++;
        return store.view(shard, index);
    }

    @Override
    public LongFunction<@Nullable EntryView> readAhead(int shard, long last) {
        return store.readAhead(shard, last);
    }

    /** How many entries have been read for clients. */
    public long entriesViewed() {
        return entriesViewed;
    }

    @Override
    public @Nullable Entry entry(int shard, long index) {
        beforeEntry.run();
        return store.entry(shard, index);
    }

    public void beforeEachEntry(Runnable task) {
        beforeEntry = task;
    }

    public void failReads(boolean fail) {
        readsFail = fail;
    }

    @Override
    public @Nullable SealedBatch run(int shard, long index) {
        return store.run(shard, index);
    }

    @Override
    public int directoryRecordCount() {
        return store.directoryRecordCount();
    }

    @Override
    public byte @Nullable [] directoryRecord(int number) {
        return store.directoryRecord(number);
    }

    @Override
    public void close() {
        store.close();
    }
}
