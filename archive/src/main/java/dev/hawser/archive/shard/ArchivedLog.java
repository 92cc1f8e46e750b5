package dev.hawser.archive.shard;

import dev.hawser.api.Limits;
import dev.hawser.archive.pages.PageCache;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.pages.Spool;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.table.Tables;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Coverage;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EntryView;
import dev.hawser.protocol.log.Header;
import dev.hawser.protocol.log.Remains;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Sought;
import dev.hawser.protocol.log.Stretch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.log.Usage;
import dev.hawser.wire.WireReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a base covers. Every answer, absence too, is proved by the base; anything else is an exception from the
 * pages' source. It remembers where it last read, so it is for one reader, and is cheap to make.
 */
public final class ArchivedLog {
    /** An entry's position, and the high half of its owner's id. */
    public record Slot(LogPosition position, long owner) {}

    /** Names a tenant's {@link Tally} in the cache. */
    private record Counted(int shard, long through, Id128 tenant) {}

    /** How far a tenant's entries in log order have been counted. */
    private record Tally(long through, Usage usage) {
        static final int HEAP_BYTES = 200;
    }

    private final Hash cluster;
    private final Base base;
    private final IndexTables tables;
    private final PageReader volumePages;
    private final Coverage removals;
    private final Spool spool;
    private @Nullable LogOrderReader inLogOrder;
    private @Nullable TenantReader byTenant;
    /** The rows of a range of one stream's versions, each under its last. The range may be read from either end. */
    private Id128 expectedStream = Id128.ZERO;
    private long expectedFrom;
    private boolean expectedBackward;
    private NavigableMap<Long, VersionRow> expected = Collections.emptyNavigableMap();

    /** For a reader of a few entries. It knows only the base's own removals. */
    public ArchivedLog(Hash cluster, Base base, PageReader indexPages, PageReader volumePages) {
        this(cluster, base, indexPages, volumePages, new ArchivedRemovals(base, indexPages), Spool.NONE);
    }

    /**
     * The two readers have caches of their own, so that a long read does not push out what appends need.
     *
     * @param removals committed ones. An entry is given as a stub only if a purge has made it one, and these cover it.
     */
    public ArchivedLog(Hash cluster, Base base, PageReader indexPages, PageReader volumePages, Coverage removals,
            Spool spool) {
        this.removals = removals;
        this.spool = spool;
        this.cluster = cluster;
        this.base = base;
        tables = new IndexTables(base.index(), indexPages);
        this.volumePages = volumePages;
    }

    public Base base() {
        return base;
    }

    private VolumeReader readerOf(long index) {
        if (index > base.logOrderThrough()) {
            return byTenant();
        } else if (inLogOrder == null) {
            inLogOrder = new LogOrderReader(cluster, base, tables.pages(), volumePages, removals, spool);
        }
        return inLogOrder;
    }

    private TenantReader byTenant() {
        if (byTenant == null) {
            byTenant = new TenantReader(cluster, tables, volumePages, removals, spool);
        }
        return byTenant;
    }

    /** Of an entry from 1 to the base's end, as for all that take an index. */
    public Slot slot(long index) {
        return readerOf(index).slot(index);
    }

    /** The stretch that holds an entry. */
    public Stretch stretch(long index) {
        return readerOf(index).stretch(index);
    }

    /** The sealed batch that holds an entry. */
    public SealedBatch run(long index) {
        Stretch holding = stretch(index);
        return holding instanceof Run run ? run.batch() : (SealedBatch) holding;
    }

    /** The header of an entry that is not this tenant's, if that can be had without its events. */
    public @Nullable Header neighboursHeader(long index, Id128 own) {
        return index > base.logOrderThrough() ? byTenant().neighboursHeader(index, own) : null;
    }

    /** An entry, among those around it that cost nothing more. */
    public List<Entry> around(long index) {
        return index > base.logOrderThrough() ? List.of(entry(index)) : run(index).entries();
    }

    public Entry entry(long index) {
        return Entry.readWithStubs(cluster, new WireReader(readerOf(index).encoding(index)));
    }

    public EntryView view(long index) {
        byte[] bytes = readerOf(index).encoding(index);
        return new EntryView(cluster, bytes, bytes.length);
    }

    /**
     * An index, not below {@code from}, before which no entry from there on has a sought event. It may lie past the end. Volumes in
     * log order have no rows for tenants, so nothing of those is skipped.
     *
     * @param heads these alone say where a tenant begins and ends
     */
    public long skipTo(PageReader heads, Sought sought, long from) {
        if (from <= base.logOrderThrough()) {
            return from;
        }
        Id128 tenant = Objects.requireNonNullElse(sought.tenant(), Id128.ZERO);
        TenantRow all = TenantRow.find(heads, base, tenant);
        if (all == null || !all.mayHave(sought, from)) {
            return Long.MAX_VALUE;
        }
        boolean takesAll = sought.sinceMillis() <= all.leastMillis() && sought.lastMillis() >= all.greatestMillis();
        return takesAll && (from <= all.firstIndex() || sought.tenant() == null)
                ? Math.max(from, all.firstIndex())
                : tables.skipTo(tenant, sought, from, all.lastIndex());
    }

    /** A tenant's part of all that the base covers. */
    public Usage usage(PageReader heads, Id128 tenant) {
        TenantRow all = TenantRow.find(heads, base, tenant);
        return usageInLogOrder(tenant).plus(all == null ? Usage.NONE : all.usage());
    }

    /** Only the entries themselves say. A count that runs out of time goes on from there when it is asked for again. */
    private Usage usageInLogOrder(Id128 tenant) {
        Counted key = new Counted(base.shard(), base.logOrderThrough(), tenant);
        PageCache cache = tables.pages().cache();
        Tally tally = cache.get(key) instanceof Tally known ? known : new Tally(0, Usage.NONE);
        for (long index = tally.through + 1; index <= key.through; index++) {
            tally = new Tally(index,
                    slot(index).owner() == tenant.high()
                            ? tally.usage.plus(Usage.of(view(index), tenant))
                            : tally.usage);
            cache.put(key, tally, Tally.HEAP_BYTES);
        }
        return tally.usage;
    }

    /** Finds where these versions lie, so that their entries are fetched together when the first is sought. {@code last} may be the lower. */
    public void expectVersions(Id128 stream, StreamHead head, long first, long last) {
        expectedStream = stream;
        expectedFrom = Math.min(first, last);
        expectedBackward = last < first;
        expected = Collections.emptyNavigableMap();
        expected = versions(stream, head, expectedFrom, Math.max(first, last));
    }

    private NavigableMap<Long, VersionRow> versions(Id128 stream, StreamHead head, long least, long greatest) {
        NavigableMap<Long, VersionRow> rows = new TreeMap<>();
        byte[] from = Keys.version(stream, least);
        tables.rows(head.firstIndex(), head.index(), from, Keys.version(stream, greatest)).forEach(row -> {
            if (Keys.haveOneStream(from, row.key()) && rows.ceilingKey(greatest) == null) {
                rows.put(Keys.versionOf(row.key()), VersionRow.decode(row.value()));
            }
        });
        return rows;
    }

    /** The index of the entry that holds a version of a stream, or 0. */
    public long findVersion(Id128 stream, StreamHead head, long version) {
        if (version < 1 || version > head.version()) {
            return 0;
        }
        Map.Entry<Long, VersionRow> row = stream.equals(expectedStream) && version >= expectedFrom
                ? expected.ceilingEntry(version)
                : null;
        if (row != null) {
            fetchFrom(row);
        } else if (version == head.version()) {
            return head.index();
        } else {
            row = versions(stream, head, version, version).firstEntry();
        }
        return row == null ? 0 : row.getValue().index();
    }

    /** As much as one page of a read can take. */
    private void fetchFrom(Map.Entry<Long, VersionRow> first) {
        if (first.getValue().page() == null || byTenant().isExpected(first.getValue().index())) {
            return;
        }
        List<VersionRow> wanted = new ArrayList<>();
        long bytes = 0;
        for (VersionRow row : (expectedBackward ? expected.descendingMap() : expected).tailMap(first.getKey(), true)
                .values()) {
            if (row.page() == null || bytes >= Limits.PAGE_BYTES) {
                break;
            }
            wanted.add(row);
            bytes += row.bytes();
        }
        byTenant().expect(wanted);
    }

    /** The index of an entry that holds one of a stream's events, or 0 if none does through {@code through}. Of two with the same id, it is the first. */
    public long findEvent(Id128 stream, StreamHead head, List<Id128> events, long through) {
        if (head.firstIndex() > through) {
            return 0;
        }
        List<Tables.Probe> probes = new ArrayList<>();
        for (Id128 event : events) {
            byte[] key = Keys.event(stream, event);
            tables.between(head.firstIndex(), Math.min(head.index(), through))
                    .forEach(table -> probes.add(new Tables.Probe(table, key)));
        }
        List<byte[]> found = Tables.get(tables.pages(), probes);
        if (found.isEmpty()) {
            return 0;
        }
        WireReader row = new WireReader(found.getFirst());
        long index = row.number();
        if (events.size() == 1 && row.hasMore()) {
            requirePlace(view(index), stream, events.getFirst(), row.smallNumber());
        }
        return index;
    }

    /** Fetches what {@link #findEvent} needs to tell that an id is new to the stream. */
    public void fetchFilters(Id128 stream, StreamHead head, long through) {
        if (head.firstIndex() <= through) {
            byte[] from = Keys.event(stream, Id128.ZERO);
            byte[] to = Keys.event(stream, new Id128(-1, -1));
            tables.between(head.firstIndex(), Math.min(head.index(), through))
                    .forEach(table -> Tables.fetchFilters(tables.pages(), new Tables.Range(table, from, to)));
        }
    }

    /** A stub gives an id's version by its place in the entry, which only the index proves. A stream may have several sections there. */
    private void requirePlace(EntryView entry, Id128 stream, Id128 event, int place) {
        int before = 0;
        for (int section = 0; section < entry.sections(); before += entry.events(section++)) {
            if (entry.remains(section) == Remains.ID_KEYS
                    && UnsequencedAppend.streamKey(entry.tenantId(), entry.stream(section)).equals(stream)) {
                boolean isHere = place >= before && place < before + entry.events(section);
                if (before <= place && entry.placeOf(section, event) != (isHere ? place - before : -1)) {
                    throw StoreException.wrong(ShardObjects.purgedFolder(base.shard()),
                            "a stub's ids are not those of the index");
                }
            }
        }
    }
}
