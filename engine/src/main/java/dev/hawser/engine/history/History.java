package dev.hawser.engine.history;

import dev.hawser.api.Anchor;
import dev.hawser.api.Limits;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.Shelf;
import dev.hawser.archive.pages.Source;
import dev.hawser.archive.shard.ArchivedLog;
import dev.hawser.archive.shard.ArchivedTenants;
import dev.hawser.archive.shard.StreamHead;
import dev.hawser.archive.store.StoreException;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Coverage;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EntryView;
import dev.hawser.protocol.log.Header;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.Rulings;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Sought;
import dev.hawser.protocol.log.Stretch;
import dev.hawser.protocol.log.TenantSalt;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.log.Usage;
import dev.hawser.storage.EntryMeter;
import dev.hawser.storage.NotInMemoryException;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoreReads;
import dev.hawser.storage.StoredBase;
import dev.hawser.storage.Trims;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's whole log: what the store has, and before that what its base proves of the archive. Every lookup tries the
 * store first and takes the base afterwards, so a trim between the two hides nothing.
 *
 * <p>One that may fetch is for a single reader, and may throw {@link StoreException}. Nothing that fails is taken for absent.
 */
public final class History implements StoreReads {
    /** Of entries, in one short task. It lets that read a page's worth. */
    private static final long BRIEF_BYTES = 2L * Limits.PAGE_BYTES;
    private static final Source NOTHING = (_, _, _) -> {
        throw new NeedsArchiveException();
    };
    private static final Shelf OUT_OF_REACH = new Shelf(_ -> {
        throw NotInMemoryException.create();
    }, (_, _) -> {});

    enum Kind {
        /** For any thread. The lookups of an append throw {@link NotInMemoryException} instead of reading the disk. */
        IN_MEMORY,
        /** For any thread. */
        LOCAL,
        /** For one short task, on the thread that made it. It throws {@link NeedsTurnException} instead of reading much. */
        BRIEF,
        /** For one task in a payer's turn, on the thread that made it. */
        TURN
    }

    private final Histories shared;
    private final Kind kind;
    private final Store store;
    private final Trims trims;
    /** Null if it may not fetch. */
    private final @Nullable ArchiveWait wait;
    private final boolean readsDisk;
    private final long began;
    private final long readBefore = EntryMeter.bytes();
    private @Nullable ArchivedLog lastRead;
    private @Nullable EntryView lastFetched;

    History(Histories shared, @Nullable ArchiveWait wait, Kind kind) {
        this.kind = kind;
        readsDisk = kind != Kind.IN_MEMORY;
        this.shared = shared;
        this.wait = wait;
        began = shared.loop.platform.nanos();
        store = shared.loop.store;
        trims = store.trims();
    }

    @Override
    public Rulings rulings(int shard) {
        return store.rulings(shard);
    }

    @Override
    public boolean hasHadItsTurn() {
        return isSlow() || (kind == Kind.TURN && EntryMeter.bytes() - readBefore >= EntryMeter.TURN_BYTES);
    }

    /** The store, for a call that reads an entry. */
    private Store forEntry() {
        if (kind == Kind.BRIEF && EntryMeter.bytes() - readBefore >= BRIEF_BYTES) {
            throw new NeedsTurnException();
        }
        return store;
    }

    /** Whether it has waited long for the archive. */
    public boolean isSlow() {
        return wait != null && shared.loop.platform.nanos() - began > shared.loop.timeouts.archivePage();
    }

    @Override
    public Store.@Nullable Slot slot(int shard, long index) {
        Store.Slot slot = store.slot(shard, index);
        ArchivedLog archived = slot == null ? holding(shard, index) : null;
        if (archived == null) {
            return slot;
        }
        ArchivedLog.Slot found = archived.slot(index);
        return new Store.Slot(found.position(), found.owner());
    }

    public boolean has(int shard, LogPosition entry) {
        Store.Slot slot = entry.index() < 1 ? null : slot(shard, entry.index());
        return slot != null && slot.position().equals(entry);
    }

    public boolean isErased(int shard, Removal erasure) {
        return head(shard, UnsequencedAppend.streamKey(erasure.tenantId(), erasure.name()))
                .version() == Removal.ERASED_VERSION;
    }

    @Override
    public @Nullable EntryView view(int shard, long index) {
        EntryView view = forEntry().view(shard, index);
        ArchivedLog archived = view == null ? holding(shard, index) : null;
        if (archived == null) {
            return view;
        } else if (lastFetched == null || lastFetched.position().index() != index) {
            lastFetched = archived.view(index);
            EntryMeter.count(lastFetched.weight());
        }
        return lastFetched;
    }

    public @Nullable Entry entry(int shard, long index) {
        Entry entry = forEntry().entry(shard, index);
        ArchivedLog archived = entry == null ? holding(shard, index) : null;
        return archived == null ? entry : archived.entry(index);
    }

    public @Nullable SealedBatch run(int shard, long index) {
        SealedBatch run = store.run(shard, index);
        ArchivedLog archived = run == null ? holding(shard, index) : null;
        return archived == null ? run : archived.run(index);
    }

    /**
     * An entry among those around it, for a reader in log order. It reads many at once, and only this shard's: through the cache, a shard's entries
     * bring in all of their neighbours.
     */
    public @Nullable List<Entry> scan(int shard, long index) {
        Run run = store.copy(shard, index);
        if (run != null) {
            SealedBatch batch = run.batch();
            if (batch.isChain() && batch.end().equals(run.end())) {
                return batch.entries();
            }
        }
        // A record that was spoilt before it was stored is found, and repaired, when it is read by itself.
        SealedBatch stored = store.run(shard, index);
        if (stored != null) {
            return stored.entries();
        }
        ArchivedLog archived = holding(shard, index);
        return archived == null ? null : archived.around(index);
    }

    /** The header of a trimmed entry that is not this tenant's, if the archive has it apart from its events. */
    public @Nullable Header neighboursHeader(int shard, long index, Id128 own) {
        ArchivedLog archived = holding(shard, index);
        return archived == null ? null : archived.neighboursHeader(index, own);
    }

    /** Entries from a trimmed index on, as a member can be sent them. Null if that index is not trimmed. */
    public @Nullable Stretch trimmedFrom(int shard, long index) {
        ArchivedLog archived = holding(shard, index);
        if (archived == null) {
            return null;
        }
        Stretch stretch = archived.stretch(index);
        return stretch.firstIndex() == index ? stretch : archived.run(index).from(index);
    }

    /** Needs the archive only if this node's copy of that head is damaged, or was given up for room. */
    @Override
    public Store.Head head(int shard, Id128 streamKey) {
        Store.Head head = store.head(shard, streamKey);
        StoredBase stored = head.index() == 0 ? trims.base(shard) : null;
        StreamHead archived = stored == null ? null : StreamHead.newest(heads(stored), stored.base(), streamKey);
        return archived == null ? head : new Store.Head(archived.version(), archived.index());
    }

    /** Says that these streams' heads are about to be sought. A reader that may fetch gets the cold ones together, for the cache. */
    public void expectHeads(int shard, Supplier<List<Id128>> streamKeys) {
        if (wait != null) {
            var _ = heads(shard, streamKeys.get());
        }
    }

    /** As {@link #head} for each. Cold ones lie in no useful order, so one by one each would be a call to the store. */
    public List<Store.Head> heads(int shard, List<Id128> streamKeys) {
        List<Store.Head> heads = new ArrayList<>(streamKeys.stream().map(key -> store.head(shard, key)).toList());
        List<Id128> trimmed = IntStream.range(0, heads.size()).filter(at -> heads.get(at).index() == 0)
                .mapToObj(streamKeys::get).toList();
        StoredBase stored = trims.base(shard);
        Map<Id128, StreamHead> archived = stored == null
                ? Map.of()
                : StreamHead.newest(heads(stored), stored.base(), trimmed);
        for (int at = 0; at < heads.size(); at++) {
            StreamHead head = archived.get(streamKeys.get(at));
            if (head != null) {
                heads.set(at, new Store.Head(head.version(), head.index()));
            }
        }
        return heads;
    }

    @Override
    public void expectVersions(int shard, Id128 streamKey, long first, long last) {
        StoredBase stored = wait == null ? null : trims.base(shard);
        StreamHead head = stored == null ? null : archivedHead(stored, streamKey);
        if (stored != null && head != null && Math.min(first, last) <= head.version()) {
            log(stored).expectVersions(streamKey, head, first, last);
        }
    }

    @Override
    public long findVersion(int shard, Id128 streamKey, long version) {
        long index = forEntry().findVersion(shard, streamKey, version);
        StoredBase stored = index == 0 ? trims.base(shard) : null;
        StreamHead head = stored == null ? null : archivedHead(stored, streamKey);
        return stored == null || head == null ? index : log(stored).findVersion(streamKey, head, version);
    }

    @Override
    public long skipTo(int shard, Sought sought, long from) {
        long local = store.skipTo(shard, sought, from);
        StoredBase stored = trims.base(shard);
        if (stored == null || from > stored.trimmed().index()) {
            return local;
        }
        long archived = log(stored).skipTo(heads(stored), sought, from);
        return archived <= stored.trimmed().index() ? archived : Math.max(local, stored.trimmed().index() + 1);
    }

    /** An index, not below {@code from}, before which each entry from there on is of a known tenant, or of none. */
    public long skipToOthers(int shard, Predicate<Id128> isKnown, long from) {
        StoredBase stored = trims.base(shard);
        if (stored == null || from > stored.trimmed().index() || from <= stored.base().logOrderThrough()) {
            return from;
        }
        return new ArchivedTenants(shared.loop.cluster(), stored.base(), heads(stored)).ids().stream()
                .filter(isKnown.negate())
                .mapToLong(
                        id -> log(stored).skipTo(heads(stored), new Sought(id, Long.MIN_VALUE, Long.MAX_VALUE), from))
                .reduce(stored.trimmed().index() + 1, Math::min);
    }

    /** A tenant's part of the log, at least through a committed index. */
    public Usage usage(int shard, Id128 tenant, long through) {
        StoredBase stored = trims.base(shard);
        long archived = stored == null ? 0 : stored.base().end().index();
        Usage local = store.usage(shard, tenant, archived, Math.max(archived, through));
        if (trims.trimmed(shard) > archived) {
            return usage(shard, tenant, through);
        }
        return stored == null ? local : local.plus(log(stored).usage(heads(stored), tenant));
    }

    public long trimmed(int shard) {
        return trims.trimmed(shard);
    }

    /** Whether this replica has had that very entry, and has trimmed none after it. It never needs the archive. */
    public boolean keepsAllAfter(int shard, Anchor entry, TenantSalt salt) {
        StoredBase stored = trims.base(shard);
        Store.Slot slot = entry.index() < 1 ? null : store.slot(shard, entry.index());
        LogPosition position = slot != null ? slot.position() : stored != null ? stored.trimmed() : null;
        return position != null && entry.fingerprint() != Anchor.UNKNOWN && salt.matches(entry, position.anchor());
    }

    /** The index of the committed entry that holds an event, or 0. {@code id} is in UTF-8. */
    public long findEvent(int shard, Id128 streamKey, Id128 eventKey, byte[] id) {
        long index = forEntry().findEvent(shard, eventKey);
        StoredBase stored = index == 0 ? trims.base(shard) : null;
        StreamHead head = stored == null ? null : archivedHead(stored, streamKey);
        return stored == null || head == null ? index : findArchived(stored, streamKey, head, eventKey, id);
    }

    /** Fetches the filters of a stream's archived ids, so that nearly any new id can be told without the store. Returns whether it has any. */
    public boolean fetchFilters(int shard, Id128 streamKey) {
        StoredBase stored = trims.base(shard);
        StreamHead head = stored == null ? null : archivedHead(stored, streamKey);
        if (stored != null && head != null) {
            log(stored).fetchFilters(streamKey, head, stored.trimmed().index());
        }
        return head != null;
    }

    /** The stream's version, or perhaps 0 if it has gained no entry after this index. */
    public long versionAfter(int shard, Id128 streamKey, long index) {
        long version = (readsDisk
                ? store.head(shard, streamKey)
                : store.headInMemory(shard, streamKey.high(), streamKey.low(), index)).version();
        StoredBase stored = version == 0 ? trims.base(shard) : null;
        StreamHead archived = stored == null || stored.trimmed().index() <= index
                ? null
                : archivedHead(stored, streamKey);
        return archived == null ? version : archived.version();
    }

    private boolean isStoredAfter(int shard, Id128 eventKey, long index) {
        if (store.lacksEvent(shard, eventKey.high(), eventKey.low(), index)) {
            return false;
        } else if (!readsDisk) {
            throw NotInMemoryException.create();
        }
        return forEntry().findEvent(shard, eventKey) != 0;
    }

    /**
     * Whether a committed entry has one of the append's ids.
     *
     * @param cleared the entries through this index are known to have none
     */
    public boolean holdsAnyOf(int shard, UnsequencedAppend append, long cleared) {
        List<Id128> keys = append.eventKeys();
        for (int i = 0; i < keys.size(); i++) {
            if (isStoredAfter(shard, keys.get(i), cleared)) {
                return true;
            }
        }
        StoredBase stored = trims.base(shard);
        if (stored == null || stored.trimmed().index() <= cleared) {
            return false;
        }
        StreamHead head = archivedHead(stored, append.streamKey());
        if (head == null) {
            return false;
        }
        List<byte[]> ids = append.eventIds();
        List<Id128> possible = IntStream.range(0, keys.size()).filter(i -> head.mayHave(ids.get(i))).mapToObj(keys::get)
                .toList();
        return !possible.isEmpty()
                && log(stored).findEvent(append.streamKey(), head, possible, stored.trimmed().index()) != 0;
    }

    private long findArchived(StoredBase stored, Id128 streamKey, StreamHead head, Id128 eventKey, byte[] id) {
        return head.mayHave(id)
                ? log(stored).findEvent(streamKey, head, List.of(eventKey), stored.trimmed().index())
                : 0;
    }

    /** A replica that began from a base, or has rebuilt its index, has some names only in its heads. */
    public List<String> streams(int shard, Id128 tenantId, byte[] from, int limit) {
        List<String> names = store.streams(shard, tenantId, from, limit);
        StoredBase stored = trims.base(shard);
        if (stored == null) {
            return names;
        }
        List<String> archived = StreamHead.names(heads(stored), stored.base(), tenantId, from, limit);
        // The index keeps every name, also those of a forged log that a base has replaced.
        Set<String> proved = new HashSet<>(archived);
        Predicate<String> exists = name -> proved.contains(name)
                || head(shard, UnsequencedAppend.streamKey(tenantId, name)).version() > 0;
        List<String> local = names.stream().filter(exists).toList();
        for (int asked = limit; local.size() < limit && names.size() == asked;) {
            asked *= 2;
            names = store.streams(shard, tenantId, from, asked);
            local = names.stream().filter(exists).toList();
        }
        return Stream.concat(local.stream(), archived.stream()).distinct()
                .sorted(Comparator.comparing(name -> name.getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned))
                .limit(limit).toList();
    }

    private @Nullable StreamHead archivedHead(StoredBase stored, Id128 streamKey) {
        return StreamHead.find(heads(stored), stored.base(), streamKey);
    }

    private PageReader heads(StoredBase stored) {
        int shard = stored.base().shard();
        return new PageReader(shard, source(shard), shared.indexPages,
                !readsDisk
                        ? OUT_OF_REACH
                        : new Shelf(page -> keptPage(stored.base(), page),
                                (page, bytes) -> {
                                    if (shared.headsBudget.isGivenUp(stored.base(), page.object())) {
                                        trims.shelve(page, bytes);
                                    }
                                }));
    }

    private byte @Nullable [] keptPage(Base base, PageRef page) {
        if (shared.headsBudget.isGivenUp(base, page.object())) {
            return trims.shelved(page);
        }
        byte[] bytes = trims.kept(base.shard(), page);
        if (bytes == null) {
            // Or a newer base has just replaced this one, and then looking again does no harm.
            shared.damagedHeads.add(base.shard());
        }
        return bytes;
    }

    private @Nullable ArchivedLog holding(int shard, long index) {
        StoredBase stored = trims.base(shard);
        if (stored == null || index < 1 || index > stored.trimmed().index()) {
            return null;
        } else if (wait == null) {
            throw new NeedsArchiveException();
        }
        return log(stored);
    }

    @SuppressWarnings("ReferenceEquality") // a replica's base is one object until it is replaced
    private ArchivedLog log(StoredBase stored) {
        ArchivedLog log = lastRead;
        if (log == null || log.base() != stored.base()) {
            int shard = stored.base().shard();
            Source source = source(shard);
            log = new ArchivedLog(shared.loop.cluster(), stored.base(),
                    new PageReader(shard, source, shared.indexPages,
                            readsDisk ? shared.filters : shared.filtersInMemory),
                    new PageReader(shard, source, shared.volumePages), removals(shard), shared.spool);
            if (wait != null) {
                lastRead = log;
                lastFetched = null;
            }
        }
        return log;
    }

    /** Those that this replica has committed, whenever it is asked. */
    public Coverage removals(int shard) {
        return (tenantId, stream, index) -> Coverage
                .of(store.rulings(shard), key -> head(shard, key).version() == Removal.ERASED_VERSION)
                .leaves(tenantId, stream, index);
    }

    Source source(int shard) {
        ArchiveWait own = wait;
        return own == null ? NOTHING : new Source() {
            @Override
            public byte[] read(ObjectId object, int offset, int length) {
                return own.call(() -> shared.readFromEither(shard, objects -> objects.read(object, offset, length)));
            }

            @Override
            public List<byte[]> readAll(List<Extent> extents) {
                return own.call(() -> shared.readFromEither(shard, objects -> objects.readAll(extents)));
            }

            @Override
            public List<ObjectId> editions(List<ObjectId> originals) {
                return own.call(() -> shared.editions(shard, originals));
            }
        };
    }
}
