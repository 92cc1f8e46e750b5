package dev.hawser.archive.shard;

import dev.hawser.archive.pages.Editions;
import dev.hawser.archive.pages.PageCache;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.Spool;
import dev.hawser.archive.table.Row;
import dev.hawser.archive.table.Tables;
import dev.hawser.archive.volume.BodyPage;
import dev.hawser.archive.volume.ChainPage;
import dev.hawser.archive.volume.PurgedPage;
import dev.hawser.archive.volume.TenantVolume;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Coverage;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Header;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Stretch;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@link TenantVolume}s. A reader of a stream says which entries it expects, and gets exactly their pages. One that goes in log
 * order will touch nearly every page of its tenants in a volume, so it has those put in the {@link Spool}.
 */
final class TenantReader implements VolumeReader {
    /** The most that one reader fetches for itself at a time, and holds apart from the cache. */
    private static final int HELD_BYTES = 8 << 20;
    private static final int OWN_CACHE_BYTES = 2 << 20;

    /** A page of a chain, and the ways to its volume's rows and bodies. */
    private record Place(ChainPage chain, Spool.Seat seat, IndexTables tables, PageReader bodies) {}

    /** @param edition the object that it came from, if a purge has changed it */
    private record Held(BodyPage page, @Nullable ObjectId edition) {
        Held(BodyPage page, PageRef original, PageRef found) {
            this(page, found.hash().equals(original.hash()) ? null : found.object());
        }
    }

    private final Hash cluster;
    private final IndexTables tables;
    private final PageReader pages;
    private final Editions editions;
    private final Coverage removals;
    private final PageReader.Kind<ChainPage> chainKind;
    private final Spool spool;
    private @Nullable Place place;
    /** The pages of the entries that are expected, which so need no chain. */
    private final Map<Long, PageRow.Id> expected = new HashMap<>();
    private final Map<PageRow.Id, Held> held = new HashMap<>();
    /** The first tenant whose entry was read through the chain, and whether another's was. */
    private @Nullable Id128 tenant;
    private boolean readsAllTenants;
    /** The ends of the last volumes that were read ahead for one tenant, and for all. */
    private long readAheadForOne;
    private long readAheadForAll;
    /** A reader in log order may stop at any entry, so what it fetches past the spool begins small. */
    private int scanBytes = 64 << 10;

    TenantReader(Hash cluster, IndexTables tables, PageReader pages, Coverage removals, Spool spool) {
        this.spool = spool;
        this.cluster = cluster;
        this.tables = tables;
        this.pages = pages;
        this.removals = removals;
        editions = new Editions(pages);
        chainKind = ChainPage.kind(cluster);
    }

    private ChainPage chainWith(long index) {
        Place here = place != null && place.chain.has(index) ? place : placeOf(index);
        place = here;
        if (index == here.chain.volumeEnd()) {
            here.seat.leave();
        }
        return here.chain;
    }

    private Place placeOf(long index) {
        PageRef page = tables.pageAt(Keys.chain(index), index);
        Spool.Seat seat = spool.seat(pages.shard(), page);
        ChainPage last = place == null ? null : place.chain;
        if (last != null && last.has(index - 1) && index <= last.volumeEnd() && !pages.isCached(page)
                && !seat.has(page)) {
            seat.fill(pages,
                    tables.rows(index, index, Keys.chain(index), Keys.chain(last.volumeEnd())).map(Row::page).toList());
        }
        PageReader volume = seat.behind(pages);
        return new Place(volume.decoded(page, chainKind), seat,
                new IndexTables(tables.tables(), seat.behind(tables.pages())),
                spool.isCrowded() ? volume.withCache(new PageCache(OWN_CACHE_BYTES)) : volume);
    }

    @Override
    public ArchivedLog.Slot slot(long index) {
        ChainPage.Link link = chainWith(index).link(index);
        return new ArchivedLog.Slot(link.position(), link.owner().high());
    }

    /** Null if the entry is this tenant's. */
    @Nullable
    Header neighboursHeader(long index, Id128 own) {
        ChainPage.Link link = chainWith(index).link(index);
        return link.owner().equals(own) ? null : link.header();
    }

    /** Fetches the pages of as many of these as it may hold. */
    void expect(List<VersionRow> entries) {
        entries.forEach(entry -> expected.put(entry.index(), Objects.requireNonNull(entry.page())));
        hold(tables, pages, HELD_BYTES, entries.stream().map(entry -> Objects.requireNonNull(entry.page())));
        prefetchChain(entries.stream()
                .filter(entry -> held.containsKey(entry.page()) && held.get(entry.page()).edition != null)
                .map(VersionRow::index).toList());
    }

    /** Only the chain proves an entry in a page that a purge has changed. */
    private void prefetchChain(List<Long> indexes) {
        if (!indexes.isEmpty()) {
            pages.decoded(Tables.rows(tables.pages(), indexes.stream()
                    .map(index -> new Tables.Range(tables.of(index), Keys.chain(index), Keys.chain(index))).toList())
                    .stream().map(found -> found.getFirst().page()).distinct().toList(), chainKind);
        }
    }

    boolean isExpected(long index) {
        return held.containsKey(expected.get(index));
    }

    private void hold(IndexTables rows, PageReader bodies, int mostBytes, Stream<PageRow.Id> wanted) {
        List<PageRow.Id> ids = wanted.distinct().toList();
        List<PageRef> places = new ArrayList<>();
        long room = Math.min(mostBytes, 2L * pages.sharedWindowBytes());
        for (List<Row> found : Tables.rows(rows.pages(), ids.stream()
                .map(id -> new Tables.Range(rows.of(id.volumeEnd()), Keys.page(id), Keys.page(id))).toList())) {
            PageRow row = PageRow.decode(found.getFirst().value());
            places.add(row.page());
            room -= row.plainBytes();
            if (room <= 0) {
                break;
            }
        }
        held.clear();
        editions.read(places, found -> {
            List<BodyPage> read = bodies.decoded(found, BodyPage.KIND);
            return IntStream.range(0, read.size()).mapToObj(at -> new Held(read.get(at), places.get(at), found.get(at)))
                    .toList();
        }).forEach(page -> held.put(ids.get(held.size()), page));
    }

    private byte[] encoding(Held page, long index) {
        if (page.edition == null) {
            return page.page.encoding(index);
        }
        try {
            byte[] encoding = page.page.encoding(index);
            PurgedPage.prove(PurgedPage.entry(cluster, new WireReader(encoding)), slot(index).position(), removals);
            return encoding;
        } catch (MalformedException e) {
            throw editions.refuted(page.edition, e);
        }
    }

    @Override
    public byte[] encoding(long index) {
        Held page = held.get(expected.get(index));
        if (page != null) {
            return encoding(page, index);
        }
        List<ChainPage.Link> rest = chainWith(index).from(index);
        boolean scans = tenant != null;
        return encoding(scans ? rest : rest.subList(0, 1), scans);
    }

    @Override
    public Stretch stretch(long index) {
        List<ChainPage.Link> links = chainWith(index).stretch(index);
        boolean scans = tenant != null;
        readsAllTenants = true;
        return new SealedBatch(IntStream.range(0, links.size())
                .mapToObj(at -> Entry.readWithStubs(cluster,
                        new WireReader(encoding(links.subList(at, links.size()), scans))))
                .toList(),
                Objects.requireNonNull(links.getLast().seal()));
    }

    /** Of the first of some links of the present page of the chain. The others may be wanted next. */
    private byte[] encoding(List<ChainPage.Link> links, boolean scans) {
        ChainPage.Link link = links.getFirst();
        if (link.body() != null) {
            WireWriter out = new WireWriter();
            inChain(cluster, link).write(out);
            return out.toBytes();
        }
        tenant = tenant == null ? link.owner() : tenant;
        readsAllTenants |= !link.owner().equals(tenant);
        Place here = Objects.requireNonNull(place);
        long volumeEnd = here.chain.volumeEnd();
        PageRow.Id id = new PageRow.Id(volumeEnd, link.page());
        Held page = held.get(id);
        if (page == null) {
            PageRef original = here.tables.pageAt(Keys.page(id), volumeEnd);
            PageRef body = editions.place(original);
            if (scans && !here.bodies.isCached(body) && !here.seat.has(body)) {
                readAhead(here, link.owner());
                body = editions.place(original);
            }
            BodyPage cached = here.bodies.atHand(body, BodyPage.KIND);
            page = cached == null ? null : new Held(cached, original, body);
        }
        if (page == null) {
            scanBytes = Math.min(2 * scanBytes, HELD_BYTES);
            hold(here.tables, here.bodies, scanBytes, links.stream()
                    .filter(next -> next.body() == null && (readsAllTenants || next.owner().equals(tenant)))
                    .map(next -> new PageRow.Id(volumeEnd, next.page())));
            page = Objects.requireNonNull(held.get(id));
        }
        return encoding(page, link.position().index());
    }

    /** Only once, since the spool may have no room. */
    private void readAhead(Place here, Id128 owner) {
        long volumeEnd = here.chain.volumeEnd();
        if (volumeEnd == (readsAllTenants ? readAheadForAll : readAheadForOne)) {
            return;
        }
        readAheadForOne = volumeEnd;
        readAheadForAll = readsAllTenants ? volumeEnd : 0;
        editions.read(here.tables.pagesOfVolume(volumeEnd)
                .filter(row -> readsAllTenants || row.owner() == owner.high()).map(PageRow::page).toList(), found -> {
                    here.seat.fill(pages, found);
                    return true;
                });
    }

    static Entry inChain(Hash cluster, ChainPage.Link link) {
        Header header = link.header();
        return new Entry(cluster, header.shard(), header.term(), header.index(), header.previous(),
                Objects.requireNonNull(link.body()));
    }
}
