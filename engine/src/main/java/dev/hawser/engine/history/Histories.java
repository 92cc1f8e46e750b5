package dev.hawser.engine.history;

import dev.hawser.api.Reply;
import dev.hawser.archive.pages.PageCache;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.pages.Shelf;
import dev.hawser.archive.pages.Spool;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.Build;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.loop.Waits;
import dev.hawser.pools.Payer;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoredBase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What all of a node's readers of archived history share: the caches, and the queue for the archive's threads. */
public final class Histories {
    public static final Reply.Failure ARCHIVE_FAILED = Reply.Failure.ofTheArchive(
            "this needs the archive, which has failed or has given something that does not verify");
    public static final Reply.Failure ARCHIVE_LATE = Reply.Failure.ofTheArchive(
            "this needs the archive, and ran out of time while it waited for it; send it again");
    public static final Reply.Failure TOO_MANY = Reply.Failure.burst("too many requests wait for the archive");

    private static final int MOST_POSITIONS = 256;
    private static final long SWEEP_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** The archive may have been moved because the old place hangs, and each reader that tried it would keep a thread. */
    private static final long FORMER_REST_NANOS = TimeUnit.MINUTES.toNanos(1);

    private record Place(Hash base, long index) {}

    /** Never waits for the archive, and throws {@link NeedsArchiveException} instead. */
    public final History local;
    /** The same for the lookups of an append on a thread that must not wait for the disk. */
    public final History inMemory;
    public final ArchiveHealth health;
    public final WorkUnderWay underWay = new WorkUnderWay();
    final Loop loop;
    private final Waits deadlines;
    final PageCache indexPages;
    public final PageCache volumePages;
    final Shelf filters;
    final Shelf filtersInMemory;
    final Spool spool;
    public final HeadsBudget headsBudget;
    /** The shards whose copy of their streams' heads has failed its check. */
    public final Set<Integer> damagedHeads = ConcurrentHashMap.newKeySet();
    /** Trimmed entries that a checkpoint has just been asked for. For the loop. */
    private final LinkedHashMap<Place, LogPosition> positions = new LinkedHashMap<>();
    private volatile ObjIntConsumer<String> losses = (_, _) -> {};
    private volatile long formerRestsUntil;
    private volatile Runnable otherCache = () -> {};
    private long sweptAt;

    public Histories(Loop loop) {
        this.loop = loop;
        health = new ArchiveHealth(loop);
        indexPages = new PageCache(loop.settings.tailBytes() / 4);
        volumePages = new PageCache(loop.settings.tailBytes() / 4);
        filters = new Shelf(loop.store.trims()::shelved, loop.store.trims()::shelve);
        filtersInMemory = new Shelf(loop.store.trims()::shelvedInMemory, (_, _) -> {});
        spool = new Spool(loop.store.trims().spool(), loop.platform::nanos);
        sweptAt = loop.now();
        headsBudget = new HeadsBudget(loop);
        local = new History(this, null, History.Kind.LOCAL);
        inMemory = new History(this, null, History.Kind.IN_MEMORY);
        deadlines = new Waits(loop);
        formerRestsUntil = loop.now();
    }

    /** As {@link #local}, for one short task on this thread. It throws {@link NeedsTurnException} instead of reading much. */
    public History brief() {
        return new History(this, null, History.Kind.BRIEF);
    }

    /** As {@link #local}, for one task in a payer's turn on this thread. */
    public History forOneTurn() {
        return new History(this, null, History.Kind.TURN);
    }

    /** Throws {@link StoreException} if this node knows of no archive, as while its directory is behind. */
    public ShardObjects objects(int shard) {
        ObjectStore store = loop.platform.archive();
        if (store == null) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE, "this node knows of no archive");
        }
        return new ShardObjects(store, loop.cluster(), shard);
    }

    /**
     * For readers, who check what they get. After a move, what the new place has yet to be given is read from the old. Nothing
     * that decides a trim may come this way, since the old place is to be deleted.
     */
    <T> T readFromEither(int shard, Function<ShardObjects, T> read) {
        try {
            return read.apply(objects(shard));
        } catch (StoreException failure) {
            ObjectId missed = failure.missingName() == null ? null : objects(shard).parse(failure.missingName());
            if (missed != null && !objects(shard).editions(missed).isEmpty()) {
                throw failure;
            }
            ObjectStore former = failure.kind() == StoreException.Kind.MISSING ? former() : null;
            if (former == null) {
                throw told(shard, failure);
            }
            health.failed(failure);
            try {
                return read.apply(new ShardObjects(former, loop.cluster(), shard));
            } catch (StoreException again) {
                if (ArchiveHealth.isOutage(again)) {
                    formerRestsUntil = loop.platform.nanos() + FORMER_REST_NANOS;
                }
                throw told(shard, failure);
            }
        }
    }

    /** No purge reaches the old place, so it is not read once a removal can be called gone. */
    private @Nullable ObjectStore former() {
        boolean hasEnded = loop.directory.level() >= Build.FIFTH_LEVEL && !loop.directory.isArchiveMoving();
        return hasEnded || loop.platform.nanos() - formerRestsUntil < 0 ? null : loop.platform.formerArchive();
    }

    /** For a reader that has missed one of the originals. */
    List<ObjectId> editions(int shard, List<ObjectId> originals) {
        List<ObjectId> listed = objects(shard).editions(originals);
        ObjectStore former = former();
        return !listed.isEmpty() || former == null
                ? listed
                : new ShardObjects(former, loop.cluster(), shard).editions(originals);
    }

    /** The listener gets the name of each object that a reader finds nowhere, and its shard, on that reader's thread. */
    public void tellOfLosses(ObjIntConsumer<String> listener) {
        losses = listener;
    }

    private StoreException told(int shard, StoreException failure) {
        String lost = failure.missingName();
        if (lost != null) {
            losses.accept(lost, shard);
        }
        return failure;
    }

    /** Drops the caches and returns true, once nothing is left of the work on the archive that was under way when this purge first asked. */
    public boolean settle(long asker) {
        boolean hasEnded = underWay.hasEnded(asker);
        if (hasEnded) {
            dropCaches();
        }
        return hasEnded;
    }

    /** After a purge, since a page may hold removed events beside others. */
    public void dropCaches() {
        indexPages.clear();
        volumePages.clear();
        spool.clear();
        try {
            loop.store.trims().clearShelf();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        otherCache.run();
    }

    /** For a cache of events that the node keeps outside the engine. */
    public void dropWithCaches(Runnable drop) {
        otherCache = drop;
    }

    public void tick() {
        deadlines.tick();
        if (loop.now() - sweptAt >= SWEEP_NANOS && !spool.isEmpty()) {
            sweptAt = loop.now();
            loop.platform.offload(true, spool::sweep);
        }
    }

    /**
     * Runs a reader that may wait for the archive, in the payer's turn. Returns false if too many wait.
     *
     * @param overdue runs on the loop if the archive takes too long. The reader then never starts, or gets a
     *     {@link StoreException} from the call that it is in.
     */
    public boolean fetch(Payer payer, Consumer<History> reader, Runnable overdue) {
        ArchiveWait wait = new ArchiveWait(loop.platform, nanosInCall -> {
            if (nanosInCall >= loop.timeouts.archiveRead() / 2) {
                health.failed(new StoreException(StoreException.Kind.UNAVAILABLE,
                        "the archive has not answered a read in time"));
            }
            overdue.run();
        });
        boolean queued = loop.platform.offloadArchive(payer,
                () -> wait.run(() -> {
                    Runnable end = underWay.begin();
                    try {
                        reader.accept(new History(this, wait, History.Kind.TURN));
                    } finally {
                        end.run();
                    }
                }));
        if (queued) {
            loop.post(() -> deadlines.until(loop.now() + loop.timeouts.archiveRead(), () -> {}, () -> expire(wait)));
        }
        return queued;
    }

    /**
     * A call that hangs would keep its thread from other readers long after the store is sound again. One that began late still
     * gets a whole wait, or a hung store would be left with a call for every request.
     */
    private void expire(ArchiveWait wait) {
        Long calledAt = wait.expire();
        if (calledAt != null) {
            deadlines.until(calledAt + loop.timeouts.archiveRead(), () -> {}, wait::leaveCall);
        }
    }

    /**
     * For a thread that may wait, and that holds up nobody else meanwhile. The reader is run here, and once more on the
     * archive's threads if it needs them.
     */
    public <T> CompletableFuture<T> read(Payer payer, Function<History, T> reader) {
        try {
            return CompletableFuture.completedFuture(reader.apply(forOneTurn()));
        } catch (NeedsArchiveException older) {
            CompletableFuture<T> result = new CompletableFuture<>();
            if (!fetch(payer, history -> complete(result, () -> reader.apply(history)),
                    () -> result.completeExceptionally(ArchiveWait.late()))) {
                result.completeExceptionally(new StoreException(StoreException.Kind.UNAVAILABLE, TOO_MANY.message()));
            }
            return result;
        }
    }

    private <T> void complete(CompletableFuture<T> result, Supplier<T> work) {
        try {
            result.complete(work.get());
        } catch (RuntimeException | InternalError e) {
            if (e instanceof StoreException failure) {
                health.failed(failure);
            }
            result.completeExceptionally(e);
        }
    }

    /** The position of a trimmed entry, if it is the last of them or has just been {@link #resolve resolved}. */
    public @Nullable LogPosition trimmedPosition(int shard, long index) {
        StoredBase stored = loop.store.trims().base(shard);
        if (stored == null || index > stored.trimmed().index()) {
            return null;
        }
        return index == stored.trimmed().index() ? stored.trimmed() : positions.get(place(stored, index));
    }

    private static Place place(StoredBase stored, long index) {
        return new Place(stored.certificate().statement().base(), index);
    }

    public boolean needsResolving(int shard, long index) {
        return index > 0 && index < loop.store.trims().trimmed(shard) && trimmedPosition(shard, index) == null;
    }

    /** Fetches a trimmed entry's position for the replica, which cannot wait. Then it runs the task, whatever happened. */
    public void resolve(int shard, long index, Runnable then) {
        AtomicBoolean over = new AtomicBoolean();
        Runnable end = () -> {
            if (!over.getAndSet(true)) {
                then.run();
            }
        };
        boolean queued = fetch(Payer.OPERATORS, history -> {
            try {
                StoredBase stored = loop.store.trims().base(shard);
                Store.Slot slot = history.slot(shard, index);
                if (stored != null && slot != null) {
                    loop.post(() -> remember(place(stored, index), slot.position()));
                }
            } catch (StoreException e) {
                health.failed(e);
            } catch (DamagedException e) {
                // The store has failed, and says so itself.
            }
            loop.post(end);
        }, end);
        if (!queued) {
            end.run();
        }
    }

    private void remember(Place place, LogPosition position) {
        positions.put(place, position);
        if (positions.size() > MOST_POSITIONS) {
            positions.pollFirstEntry();
        }
    }
}
