package dev.hawser.storage.catalog;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.protocol.log.Rulings;
import dev.hawser.protocol.quorum.HardState;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoredBase;
import dev.hawser.storage.index.BatchSummary;
import dev.hawser.storage.index.Index;
import dev.hawser.storage.index.Location;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the store knows of one replica besides its index. The recorder changes it; any thread may locate entries. */
public final class StoredReplica extends TailSlots {
    /** An address at which there is never a record. */
    public static final long NOWHERE = 0;

    /** Takes each run as it commits. */
    public interface Commits {
        void run(StoredReplica replica, BatchSummary batch);

        /** A run of one entry, as one of some {@link dev.hawser.storage.index.Summaries}. The words will be used again. */
        default void entry(StoredReplica replica, long index, long[] summaries, int at) {
            run(replica, BatchSummary.of(index, summaries, at));
        }
    }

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
            boolean lostData, List<Pending> tail, Start start, Rulings rulings) {
        void write(WireWriter out) {
            committed.write(Shards.write(shard, out).number(incarnation)).number(committedAt).number(controlAt)
                    .number(hardStateAt).bool(lostData).list(tail, Pending::write);
            rulings.write(out.number(start.trimmed).number(start.address).number(start.baseAt));
        }

        static Image read(WireReader in, boolean earlier, boolean hasRulings,
                Function<WireReader, BatchSummary> batches) {
            return new Image(Shards.read(in), in.smallNumber(), LogPosition.read(in), in.number(), in.number(),
                    in.number(), in.bool(),
                    in.list(Integer.MAX_VALUE,
                            from -> new Pending(batches.apply(from), from.smallNumber(), from.smallNumber())),
                    earlier ? Start.ORIGIN : new Start(in.number(), in.number(), in.number()),
                    hasRulings ? Rulings.read(in) : Rulings.NONE);
        }
    }

    public final int shard;
    public final int incarnation;
    private final PendingRuns runs;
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
    /** Of its newest record of a commit, and of the one before its base, if this process wrote them. */
    private volatile long commitRecordAt;
    private volatile long commitBeforeBaseAt;
    private boolean lostData;
    private volatile Start start;
    /** Set before {@link #start}, so whoever misses an entry finds a base that covers it. Null during a replay. */
    private volatile @Nullable StoredBase base;
    private volatile Rulings rulings;
    /** What a replay that began past the first entry has found. It is added to the base's once that is known. */
    private @Nullable List<Rulings.Standing> rulingsBeforeBase;
    /** The highest commit that the log records. */
    public long loggedCommit;
    public long commitAtLastTick;
    /** In this process. */
    boolean hasTakenEntries;
    /** As a start would report it, so that it can be written again if its record is damaged. */
    public HardState hardState = HardState.LOST;

    StoredReplica(Image image, PendingRuns runs) {
        this.runs = runs;
        shard = image.shard;
        incarnation = image.incarnation;
        setCommitted(image.committed);
        committedAt = image.committedAt;
        controlAt = image.controlAt;
        hardStateAt = image.hardStateAt;
        lostData = image.lostData;
        start = image.start;
        rulings = image.rulings;
        for (Pending pending : image.tail) {
            addSlot(runs.hold(pending.batch));
            runs.claimed(lastSlot(), pending.firstSample, pending.endSample);
        }
    }

    static StoredReplica empty(Hash cluster, int shard, int incarnation, PendingRuns runs) {
        return new StoredReplica(
                new Image(shard, incarnation, LogPosition.origin(cluster, shard), NOWHERE, NOWHERE, NOWHERE,
                        false, List.of(), Start.ORIGIN, Rulings.NONE),
                runs);
    }

    public Image image() {
        List<Pending> pending = hasNoTail()
                ? List.of()
                : IntStream.range(0, tailRuns()).map(this::slot).mapToObj(runs::pending).toList();
        return new Image(shard, incarnation, committed(), committedAt, controlAt, hardStateAt, lostData, pending,
                start, rulings);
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

    public Rulings rulings() {
        return rulings;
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
            rulings = stored.base().rulings();
            base = stored.trimmingAll();
            startAt(stored.base().end(), new Start(stored.base().end().index(), address, address));
        } else {
            Location first = locate(stored.trimmed().index() + 1, index);
            base = stored;
            start = new Start(stored.trimmed().index(), first == null ? address : first.address(), address);
            if (rulingsBeforeBase != null) {
                Rulings all = stored.base().rulings();
                for (Rulings.Standing found : rulingsBeforeBase) {
                    all = all.with(found.index(), found.ruling());
                }
                rulings = all;
            }
        }
        rulingsBeforeBase = null;
        commitBeforeBaseAt = commitRecordAt;
    }

    /** For a replay that knows of a base, and has yet to come to its record. */
    public void startAt(LogPosition trimmed) {
        startAt(trimmed, new Start(trimmed.index(), NOWHERE, NOWHERE));
        rulingsBeforeBase = new ArrayList<>();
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

    public void loggedCommitAt(long address) {
        commitRecordAt = address;
        loggedCommit = committedIndex;
    }

    /** Of the records besides its entries that a rebuild needs, or {@link #NOWHERE}. */
    public List<Long> stateAddresses() {
        return List.of(hardStateAt, commitRecordAt, commitBeforeBaseAt, start.baseAt);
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
        BatchSummary batch = holding(index);
        return batch != null && batch.lastIndex() == index ? batch.location(index).position() : null;
    }

    public boolean canTake(Entry first) {
        return canTake(first.index(), first.term(), first.header().previous());
    }

    /** The same, with no object if the entry follows the log's last. */
    public boolean canTake(Block block, int entry) {
        long index = block.index(entry);
        long term = block.term(entry);
        if (index - 1 == committedIndex) {
            return term >= committedTerm
                    && block.follows(entry, committedHashA, committedHashB, committedHashC, committedHashD);
        } else if (!hasNoTail() && index - 1 == runs.lastIndex(lastSlot())) {
            long[] words = runs.words(lastSlot());
            int at = PendingRuns.at(lastSlot());
            return term >= Location.term(words, at)
                    && block.follows(entry, words[at], words[at + 1], words[at + 2], words[at + 3]);
        }
        return canTake(index, term, block.previous(entry));
    }

    private boolean canTake(long index, long term, Hash previous) {
        LogPosition before = runEnd(index - 1);
        return before != null && term >= before.term() && previous.equals(before.hash());
    }

    /** Adds a run in place of those from its first index on, which the census is told of. */
    synchronized void add(int slot, GarbageEstimator garbageEstimator) {
        while (!hasNoTail() && runs.firstIndex(lastSlot()) >= runs.firstIndex(slot)) {
            removeLastRun(garbageEstimator);
        }
        addSlot(slot);
    }

    private void removeLastRun(GarbageEstimator garbageEstimator) {
        garbageEstimator.replaced(runs.pending(lastSlot()));
        runs.release(removeLastSlot());
    }

    /** Its last uncommitted run is damaged. It may have acked that, so it counts as empty. */
    public synchronized void loseLastRun(GarbageEstimator garbageEstimator) {
        removeLastRun(garbageEstimator);
        lostData();
    }

    /** The first few spilled runs. */
    public synchronized List<BatchSummary> spilled(int most) {
        List<BatchSummary> found = new ArrayList<>();
        for (int at = 0; at < tailRuns() && found.size() < most; at++) {
            if (runs.isSpilled(slot(at))) {
                found.add(runs.batch(slot(at)));
            }
        }
        return found;
    }

    /** This index, or the one before a spilled run that begins by then. For the recorder. */
    public long unspilledThrough(long index) {
        for (int at = 0; at < tailRuns() && runs.firstIndex(slot(at)) <= index; at++) {
            if (runs.isSpilled(slot(at))) {
                return runs.firstIndex(slot(at)) - 1;
            }
        }
        return index;
    }

    /** Puts a run's summary in the place of its spilled one, unless that run has been replaced. */
    public synchronized void restore(BatchSummary whole) {
        int slot = slotOf(whole.firstIndex());
        if (slot >= 0 && runs.isSpilled(slot) && runs.batch(slot).address() == whole.address()) {
            runs.replace(slot, whole);
        }
    }

    private @Nullable BatchSummary holding(long index) {
        int slot = slotOf(index);
        return slot < 0 ? null : runs.batch(slot);
    }

    /** Of the uncommitted run that holds an entry, or -1. */
    private int slotOf(long index) {
        for (int low = 0, high = tailRuns() - 1; low <= high;) {
            int middle = (low + high) >>> 1;
            int slot = slot(middle);
            if (index < runs.firstIndex(slot)) {
                high = middle - 1;
            } else if (index > runs.lastIndex(slot)) {
                low = middle + 1;
            } else {
                return slot;
            }
        }
        return -1;
    }

    /** The uncommitted run that holds an entry, or null. */
    public synchronized @Nullable BatchSummary pending(long index) {
        return holding(index);
    }

    /** Gives back the memory of a replica that is gone. */
    synchronized void forgetTail() {
        while (!hasNoTail()) {
            runs.release(removeLastSlot());
        }
    }

    /** Each run stays in the tail until {@code indexer} has it, so that a reader always finds it in one of them. */
    public void commit(long index, Commits indexer) {
        while (!hasNoTail() && runs.lastIndex(firstSlot()) <= index) {
            int slot = firstSlot();
            if (runs.isFlat(slot)) {
                indexer.entry(this, runs.firstIndex(slot), runs.words(slot), PendingRuns.at(slot));
            } else {
                indexer.run(this, runs.batch(slot));
            }
            commitFirst(slot);
        }
    }

    private synchronized void commitFirst(int slot) {
        long[] words = runs.words(slot);
        int at = PendingRuns.at(slot);
        committedIndex = runs.lastIndex(slot);
        committedTerm = Location.term(words, at);
        committedHashA = words[at];
        committedHashB = words[at + 1];
        committedHashC = words[at + 2];
        committedHashD = words[at + 3];
        committedAt = Location.address(words, at);
        if (runs.isControl(slot)) {
            controlAt = committedAt;
        }
        Ruling ruling = runs.ruling(slot);
        if (ruling != null) {
            rulings = rulings.with(committedIndex, ruling);
            if (rulingsBeforeBase != null) {
                rulingsBeforeBase.add(new Rulings.Standing(committedIndex, ruling));
            }
        }
        removeFirstSlot();
        runs.release(slot);
    }

    /** For an entry of a spilled run, the location is that of the run's last, which is in the same record. */
    @Nullable
    public Location locate(long index, Index committedEntries) {
        return locate(index, committedEntries, true);
    }

    public @Nullable Location locate(long index, Index committedEntries, boolean mayWait) {
        synchronized (this) {
            if (index > committedIndex) {
                BatchSummary batch = holding(index);
                return batch == null ? null : batch.location(index);
            }
        }
        return index <= start.trimmed ? null : committedEntries.locate(incarnation, index, mayWait);
    }

    public synchronized long lastIndex() {
        return hasNoTail() ? committedIndex : runs.lastIndex(lastSlot());
    }
}
