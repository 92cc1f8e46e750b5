package dev.hawser.storage.catalog;

import dev.hawser.protocol.ReadAhead;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.quorum.HardState;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoredBase;
import dev.hawser.storage.index.BatchSummary;
import dev.hawser.storage.index.Index;
import dev.hawser.storage.index.Location;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the store knows of one replica besides its index. The recorder changes it; any thread may locate entries. */
public final class StoredReplica {
    /** An address at which there is never a record. */
    public static final long NOWHERE = 0;

    /** Of {@link #peek}. */
    public static final int DEPTHS = 4;

    /** An uncommitted run, and the samples of the {@link GarbageEstimator} that it claimed. */
    public record Pending(BatchSummary batch, int firstSample, int endSample) {
        void write(WireWriter out) {
            batch.write(out);
            out.number(firstSample).number(endSample);
        }
    }

    /**
     * Where a replica's log begins.
     *
     * @param trimmed the last index that it has given up
     * @param address no record of a later entry is below it, and none of an earlier one is above
     * @param baseAt the address of its base's record
     */
    public record Start(long trimmed, long address, long baseAt) {
        static final Start ORIGIN = new Start(0, NOWHERE, NOWHERE);
    }

    /**
     * A replica at one moment. The addresses are those of its last committed run, its newest committed control entry,
     * and its promise.
     *
     * @param lostData whether the log was found damaged after that promise was saved
     * @param start where its log begins
     */
    public record Image(int shard, int incarnation, LogPosition committed, long committedAt, long controlAt,
            long hardStateAt,
            boolean lostData, List<Pending> tail, Start start) {
        void write(WireWriter out) {
            committed.write(Shards.write(shard, out).number(incarnation)).number(committedAt).number(controlAt)
                    .number(hardStateAt).bool(lostData).list(tail, Pending::write);
            out.number(start.trimmed).number(start.address).number(start.baseAt);
        }

        static Image read(WireReader in, boolean earlier, Function<WireReader, BatchSummary> batches) {
            return new Image(Shards.read(in), in.smallNumber(), LogPosition.read(in), in.number(), in.number(),
                    in.number(), in.bool(),
                    in.list(Integer.MAX_VALUE,
                            from -> new Pending(batches.apply(from), from.smallNumber(), from.smallNumber())),
                    earlier ? Start.ORIGIN : new Start(in.number(), in.number(), in.number()));
        }
    }

    public final int shard;
    public final int incarnation;
    private final BatchQueue tail;
    /** Numbers and not a position, since the collector charges for each new object that an old one points to. */
    private long committedIndex;
    private long committedTerm;
    private long committedHashA;
    private long committedHashB;
    private long committedHashC;
    private long committedHashD;
    private long committedAt;
    private long controlAt;
    private volatile long hardStateAt;
    private boolean lostData;
    private volatile Start start;
    /** Set before {@link #start}, so whoever misses an entry finds a base that covers it. Null during a replay. */
    private volatile @Nullable StoredBase base;
    /** The highest commit that the log records. */
    public long loggedCommit;
    public long commitAtLastTick;
    /** As a start would report it, so that it can be written again if its record is damaged. */
    public HardState hardState = HardState.LOST;

    StoredReplica(Image image, RunMemory memory) {
        tail = new BatchQueue(memory);
        shard = image.shard;
        incarnation = image.incarnation;
        setCommitted(image.committed);
        committedAt = image.committedAt;
        controlAt = image.controlAt;
        hardStateAt = image.hardStateAt;
        lostData = image.lostData;
        start = image.start;
        image.tail.forEach(tail::add);
    }

    static StoredReplica empty(Hash cluster, int shard, int incarnation, RunMemory memory) {
        return new StoredReplica(
                new Image(shard, incarnation, LogPosition.origin(cluster, shard), NOWHERE, NOWHERE, NOWHERE,
                        false, List.of(), Start.ORIGIN),
                memory);
    }

    public Image image() {
        return new Image(shard, incarnation, committed(), committedAt, controlAt, hardStateAt, lostData, tail.toList(),
                start);
    }

    public synchronized LogPosition committed() {
        return new LogPosition(committedTerm, committedIndex, committedHash());
    }

    private Hash committedHash() {
        return new Hash(committedHashA, committedHashB, committedHashC, committedHashD);
    }

    /** For the recorder. */
    public long committedIndex() {
        return committedIndex;
    }

    private void setCommitted(LogPosition position) {
        committedIndex = position.index();
        committedTerm = position.term();
        committedHashA = position.hash().a();
        committedHashB = position.hash().b();
        committedHashC = position.hash().c();
        committedHashD = position.hash().d();
    }

    public Start start() {
        return start;
    }

    public long trimmedIndex() {
        return start.trimmed;
    }

    public @Nullable StoredBase base() {
        return base;
    }

    /** An index that a lookup has just given, or 0 if it is trimmed: its row lasts only until some merge. */
    public long unlessTrimmed(long index) {
        return index > start.trimmed ? index : 0;
    }

    /** Takes the base whose record is at this address. See {@link Store#rebase}. */
    public void rebase(StoredBase stored, long address, Index index) {
        if (committedIndex < stored.base().end().index()) {
            base = stored.trimmingAll();
            startAt(stored.base().end(), new Start(stored.base().end().index(), address, address));
        } else {
            Location first = locate(stored.trimmed().index() + 1, index);
            base = stored;
            start = new Start(stored.trimmed().index(), first == null ? address : first.address(), address);
        }
    }

    /** For a replay that knows of a base, and has yet to come to its record. */
    public void startAt(LogPosition trimmed) {
        startAt(trimmed, new Start(trimmed.index(), NOWHERE, NOWHERE));
    }

    private synchronized void startAt(LogPosition position, Start next) {
        forgetTail();
        start = next;
        setCommitted(position);
        loggedCommit = position.index();
        committedAt = NOWHERE;
        controlAt = NOWHERE;
    }

    /** At the end of a replay, with what the record at {@link Start#baseAt} holds. */
    public void loaded(StoredBase stored) {
        base = stored.trimmed().index() == start.trimmed ? stored : stored.trimmingAll();
    }

    public long hardStateAt() {
        return hardStateAt;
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
    public LogPosition runEnd(long index) {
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
        if (index - 1 == committedIndex) {
            return term >= committedTerm && previous.equals(committedHash());
        }
        LogPosition before = runEnd(index - 1);
        return before != null && term >= before.term() && previous.equals(before.hash());
    }

    /** Adds a run in place of those from its first index on, which the census is told of. */
    synchronized void add(Pending pending, GarbageEstimator garbageEstimator) {
        while (!tail.isEmpty() && tail.last().batch.firstIndex() >= pending.batch.firstIndex()) {
            garbageEstimator.replaced(tail.removeLast());
        }
        tail.add(pending);
    }

    /** Its last uncommitted run is damaged. It may have acked that, so it counts as empty. */
    public synchronized void loseLastRun(GarbageEstimator garbageEstimator) {
        garbageEstimator.replaced(tail.removeLast());
        lostData();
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
        return locate(index, committedEntries, true);
    }

    public @Nullable Location locate(long index, Index committedEntries, boolean mayWait) {
        synchronized (this) {
            if (index > committedIndex) {
                BatchSummary batch = tail.holding(index);
                return batch == null ? null : batch.location(index);
            }
        }
        return index <= start.trimmed ? null : committedEntries.locate(incarnation, index, mayWait);
    }

    public synchronized long lastIndex() {
        return tail.isEmpty() ? committedIndex : tail.last().batch.lastIndex();
    }

    /** For the recorder's {@link ReadAhead}: down to the first uncommitted run. */
    public long peek(int depth) {
        if (depth == 0) {
            return committedIndex + hardStateAt + ReadAhead.field(hardState);
        } else if (depth == 1 || tail.isEmpty()) {
            return tail.isEmpty() ? 0 : 1;
        }
        if (depth == 2) {
            return tail.first().firstSample;
        }
        long[] words = tail.first().batch.words();
        return words[words.length / 2] + words[words.length - 1];
    }
}
