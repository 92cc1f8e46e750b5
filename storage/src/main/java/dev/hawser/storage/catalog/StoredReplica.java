package dev.hawser.storage.catalog;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.MerkleTree;
import dev.hawser.protocol.ids.Position;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.quorum.HardState;
import dev.hawser.storage.index.BatchSummary;
import dev.hawser.storage.index.Index;
import dev.hawser.storage.index.Location;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.function.BiConsumer;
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
    private final BatchQueue tail;
    /** Numbers and not a position, since the collector charges for each new object that an old one points to. */
    private long committedIndex;
    private long committedTerm;
    private final long[] committedHash = new long[MerkleTree.WORDS];
    private long committedAt;
    private long controlAt;
    private long hardStateAt;
    private boolean lostData;
    /** The highest commit that the log records. */
    public long loggedCommit;
    public long commitAtLastTick;
    /** As a start would report it, so that it can be written again if its record is damaged. */
    public HardState hardState = HardState.BLANK;

    StoredReplica(Image image, RunMemory memory) {
        tail = new BatchQueue(memory);
        shard = image.shard;
        incarnation = image.incarnation;
        setCommitted(image.committed);
        committedAt = image.committedAt;
        controlAt = image.controlAt;
        hardStateAt = image.hardStateAt;
        lostData = image.lostData;
        image.tail.forEach(tail::add);
    }

    static StoredReplica empty(Hash cluster, int shard, int incarnation, RunMemory memory) {
        return new StoredReplica(
                new Image(shard, incarnation, Position.origin(cluster, shard), NOWHERE, NOWHERE, NOWHERE,
                        false, List.of()),
                memory);
    }

    public Image image() {
        return new Image(shard, incarnation, committed(), committedAt, controlAt, hardStateAt, lostData, tail.toList());
    }

    public synchronized Position committed() {
        return new Position(committedTerm, committedIndex, Hash.at(committedHash, 0));
    }

    /** For the recorder. */
    public long committedIndex() {
        return committedIndex;
    }

    private void setCommitted(Position position) {
        committedIndex = position.index();
        committedTerm = position.term();
        position.hash().copyTo(committedHash, 0);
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
        if (index == committedIndex) {
            return committed();
        }
        BatchSummary batch = tail.holding(index);
        return batch != null && batch.lastIndex() == index ? batch.location(index).position() : null;
    }

    public boolean canTake(Entry first) {
        return canTake(first.index(), first.term(), first.header().previous());
    }

    public boolean canTake(long index, long term, Hash previous) {
        Position before = runEnd(index - 1);
        return before != null && term >= before.term() && previous.equals(before.hash());
    }

    /** Adds a run in place of those from its first index on, which the census is told of. */
    synchronized void add(Pending pending, GarbageEstimator garbageEstimator) {
        while (!tail.isEmpty() && tail.last().batch.firstIndex() >= pending.batch.firstIndex()) {
            garbageEstimator.replaced(tail.removeLast());
        }
        tail.add(pending);
    }

    /** The first few spilled runs that begin by this index. */
    public synchronized List<BatchSummary> spilled(long through, int most) {
        return tail.spilled(through, most);
    }

    public synchronized void restore(BatchSummary whole) {
        tail.restore(whole);
    }

    /** The uncommitted run that holds an entry, or null. */
    public synchronized @Nullable BatchSummary pending(long index) {
        return tail.holding(index);
    }

    /** Gives back the memory of a replica that is gone. */
    synchronized void forgetTail() {
        while (!tail.isEmpty()) {
            tail.removeLast();
        }
    }

    /** Each run stays in the tail until {@code indexer} has it, so that a reader always finds it in one of them. */
    public void commit(long index, BiConsumer<StoredReplica, BatchSummary> indexer) {
        while (!tail.isEmpty()) {
            BatchSummary batch = tail.first().batch;
            if (batch.lastIndex() > index) {
                return;
            }
            indexer.accept(this, batch);
            commitFirst(batch);
        }
    }

    private synchronized void commitFirst(BatchSummary batch) {
        Location last = batch.location(batch.lastIndex());
        tail.removeFirst();
        setCommitted(last.position());
        committedAt = last.address();
        if (batch.isControl()) {
            controlAt = committedAt;
        }
    }

    /** For an entry of a spilled run, the location is that of the run's last, which is in the same record. */
    @Nullable
    public Location locate(long index, Index committedEntries) {
        synchronized (this) {
            if (index > committedIndex) {
                BatchSummary batch = tail.holding(index);
                return batch == null ? null : batch.location(index);
            }
        }
        return index < 1 ? null : committedEntries.locate(incarnation, index);
    }

    public synchronized long lastIndex() {
        return tail.isEmpty() ? committedIndex : tail.last().batch.lastIndex();
    }
}
