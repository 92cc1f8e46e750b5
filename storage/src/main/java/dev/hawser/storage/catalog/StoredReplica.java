package dev.hawser.storage.catalog;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Position;
import dev.hawser.protocol.log.Entry;
import dev.hawser.storage.index.BatchSummary;
import dev.hawser.storage.index.Index;
import dev.hawser.storage.index.Location;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the store knows of one replica besides its index. The recorder changes it; any thread may locate entries. */
public final class StoredReplica {
    /** An address at which there is never a record. */
    public static final long NOWHERE = 0;

    /** An uncommitted run, and the samples of the {@link GarbageEstimator} that it claimed. */
    public record Pending(BatchSummary batch, int firstSample, int endSample) {
        void write(WireWriter out) {
            batch.write(out);
            out.number(firstSample).number(endSample);
        }

        static Pending read(WireReader in) {
            return new Pending(BatchSummary.read(in), in.smallNumber(), in.smallNumber());
        }
    }

    /**
     * A replica at one moment. The addresses are those of its last committed run, its newest committed control entry,
     * and its promise.
     *
     * @param lostData whether the log was found damaged after that promise was saved
     */
    public record Image(int shard, int incarnation, Position committed, long committedAt, long controlAt,
            long hardStateAt,
            boolean lostData, List<Pending> tail) {
        void write(WireWriter out) {
            committed.write(Shards.write(shard, out).number(incarnation)).number(committedAt).number(controlAt)
                    .number(hardStateAt).bool(lostData).list(tail, Pending::write);
        }

        static Image read(WireReader in) {
            return new Image(Shards.read(in), in.smallNumber(), Position.read(in), in.number(), in.number(),
                    in.number(), in.bool(), in.list(Integer.MAX_VALUE, Pending::read));
        }
    }

    public final int shard;
    public final int incarnation;
    private final NavigableMap<Long, Pending> tail = new TreeMap<>();
    private Position committed;
    private long committedAt;
    private long controlAt;
    private long hardStateAt;
    private boolean lostData;
    /** The highest commit that the log records. */
    public long loggedCommit;
    public long commitAtLastTick;

    StoredReplica(Image image) {
        shard = image.shard;
        incarnation = image.incarnation;
        committed = image.committed;
        committedAt = image.committedAt;
        controlAt = image.controlAt;
        hardStateAt = image.hardStateAt;
        lostData = image.lostData;
        image.tail.forEach(pending -> tail.put(pending.batch.firstIndex(), pending));
    }

    static StoredReplica empty(Hash cluster, int shard, int incarnation) {
        return new StoredReplica(
                new Image(shard, incarnation, Position.origin(cluster, shard), NOWHERE, NOWHERE, NOWHERE,
                        false, List.of()));
    }

    public Image image() {
        return new Image(shard, incarnation, committed, committedAt, controlAt, hardStateAt, lostData,
                tail.isEmpty() ? List.of() : List.copyOf(tail.values()));
    }

    public synchronized Position committed() {
        return committed;
    }

    public void savedHardState(long address) {
        hardStateAt = address;
        lostData = false;
    }

    void lostData() {
        lostData = true;
    }

    /** The commit, or the end of an uncommitted run, if one of them is at this index. */
    @Nullable
    public Position runEnd(long index) {
        if (index == committed.index()) {
            return committed;
        }
        Map.Entry<Long, Pending> holder = tail.floorEntry(index);
        BatchSummary batch = holder == null ? null : holder.getValue().batch;
        return batch != null && batch.lastIndex() == index ? batch.location(index).position() : null;
    }

    public boolean canTake(Entry first) {
        Position before = runEnd(first.index() - 1);
        return before != null && first.follows(before);
    }

    /** Adds a run in place of those from its first index on, which go to {@code replaced}. */
    synchronized void add(Pending pending, Consumer<Pending> replaced) {
        while (!tail.isEmpty() && tail.lastKey() >= pending.batch.firstIndex()) {
            replaced.accept(tail.pollLastEntry().getValue());
        }
        tail.put(pending.batch.firstIndex(), pending);
    }

    /** Each run stays in the tail until {@code indexer} has it, so that a reader always finds it in one of them. */
    public void commit(long index, BiConsumer<StoredReplica, BatchSummary> indexer) {
        while (!tail.isEmpty()) {
            BatchSummary batch = tail.firstEntry().getValue().batch;
            if (batch.lastIndex() > index) {
                return;
            }
            indexer.accept(this, batch);
            commitFirst(batch);
        }
    }

    private synchronized void commitFirst(BatchSummary batch) {
        Location last = batch.location(batch.lastIndex());
        tail.pollFirstEntry();
        committed = last.position();
        committedAt = last.address();
        if (batch.isControl()) {
            controlAt = committedAt;
        }
    }

    @Nullable
    public Location locate(long index, Index committedEntries) {
        synchronized (this) {
            if (index > committed.index()) {
                Map.Entry<Long, Pending> holder = tail.floorEntry(index);
                BatchSummary batch = holder == null ? null : holder.getValue().batch;
                return batch == null || index > batch.lastIndex() ? null : batch.location(index);
            }
        }
        return index < 1 ? null : committedEntries.locate(incarnation, index);
    }

    public synchronized long lastIndex() {
        return tail.isEmpty() ? committed.index() : tail.lastEntry().getValue().batch.lastIndex();
    }
}
