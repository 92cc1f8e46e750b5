package dev.hawser.archive.shard;

import dev.hawser.api.Limits;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.table.Row;
import dev.hawser.archive.volume.BodyPage;
import dev.hawser.archive.volume.ChainPage;
import dev.hawser.archive.volume.Links;
import dev.hawser.archive.volume.StoredVolume;
import dev.hawser.archive.volume.TenantVolume;
import dev.hawser.archive.volume.Volume;
import dev.hawser.archive.volume.VolumeBuffer;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.BodyLayout;
import dev.hawser.protocol.log.Header;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.log.SignedHead;
import dev.hawser.protocol.log.Usage;
import dev.hawser.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Fetches a {@link TenantVolume}, checks it, and gathers its rows. Each entry of the chain must lie once, in the page that the chain
 * names, among its own tenant's, and in no other tenant's object. The order of the pages and their compression are the leader's choice.
 */
final class TenantScan {

    private record Span(Id128 tenant, long number) {}

    private final ShardObjects objects;
    private final StoredVolume stored;
    private final VolumeRows rows;
    private final VolumeBuffer buffer;
    private final long first;
    private final BodyLayout layout = new BodyLayout();
    private final Links links;
    /** The places among the links of the entries that are yet to be found. */
    private final BitSet awaited = new BitSet();
    private final Map<Span, TenantRow> spans = new HashMap<>();
    /** The present object's bytes, and those of the next few. */
    private final ArrayDeque<VolumeBuffer.Fetched> fetched = new ArrayDeque<>();
    private int object;
    private int offset;
    /** The pages of bodies so far, and those before the present object. */
    private int pages;
    private int pagesBefore;
    private long volumeEnd;
    private long lastWithEvents;
    private long weight;

    TenantScan(ShardObjects objects, StoredVolume stored, VolumeRows rows, VolumeBuffer buffer) {
        this.objects = objects;
        this.stored = stored;
        this.rows = rows;
        this.buffer = buffer;
        links = buffer.links;
        links.clear();
        first = rows.end.index() + 1;
    }

    /** Returns whether it is done. */
    boolean step() {
        if (object == stored.objects().size()) {
            WireReader.require(awaited.isEmpty() && rows.tip != null && volumeEnd == rows.end.index(),
                    "it lacks entries");
            addTenantRows();
            return true;
        } else if (fetched.isEmpty()) {
            fetchSome();
        } else {
            readSome(fetched.element());
        }
        return false;
    }

    private void fetchSome() {
        WireReader.require(stored.bytes() <= 2 * Volume.MAX_BYTES, "no volume has its size");
        for (int number = 0; number < stored.objects().size(); number++) {
            PageRef each = stored.objects().get(number);
            WireReader.require(each.object().equals(new ObjectId(stored.attempt(), number)) && each.offset() == 0,
                    "its objects are not numbered in turn");
        }
        fetched.addAll(buffer.fetchSome(objects, stored.objects().subList(object, stored.objects().size()),
                stored.owners().size()));
    }

    private void readSome(VolumeBuffer.Fetched bytes) {
        int start = bytes.start();
        WireReader in = new WireReader(ByteBuffer.wrap(bytes.array(), start + offset, bytes.length() - offset));
        for (int work = 0; in.hasMore() && work < Volume.PIECE_BYTES; offset = in.position() - start) {
            work += object == 0
                    ? add(ChainPage.read(objects.cluster(), in), placeOfPage(bytes, in.position()))
                    : add(BodyPage.read(bytes.array(), in), bytes.bodyPages().get(pages - pagesBefore));
        }
        if (!in.hasMore()) {
            fetched.remove();
            object++;
            offset = 0;
            pagesBefore = pages;
        }
    }

    /** Of the page that has just been read, and that ends there in the array. */
    private PageRef placeOfPage(VolumeBuffer.Fetched bytes, int end) {
        int from = bytes.start() + offset;
        return new PageRef(new ObjectId(stored.attempt(), object), offset, end - from,
                PageRef.digest(bytes.array(), from, end - from));
    }

    /** Returns a measure of the work, as the next does. */
    private int add(ChainPage page, PageRef place) {
        WireReader.require(links.isEmpty() || page.volumeEnd() == volumeEnd, "its pages name different ends");
        volumeEnd = page.volumeEnd();
        weigh(page.heapBytes());
        for (ChainPage.Link link : page.links()) {
            Header header = link.header();
            WireReader.require(header.shard() == objects.shard(), "its chain is another shard's");
            rows.follow(link.position(), header.previous());
            if (link.seal() != null) {
                rows.endStretch(new SignedHead(header, link.seal()));
            }
            if (link.body() instanceof RulingEntry ruling) {
                rows.addRuling(header.index(), ruling.ruling());
                addToSpan(link.owner(), new TenantRow(header.index(), header.index(), Usage.NONE, ruling.timeMillis(),
                        ruling.timeMillis()));
            } else if (link.body() != null) {
                rows.control = TenantReader.inChain(objects.cluster(), link);
            } else {
                awaited.set(links.size());
                lastWithEvents = header.index();
            }
            links.add(link);
        }
        rows.addToIndex(Keys.chain(rows.end.index()), place);
        return page.heapBytes();
    }

    private int add(BodyPage page, PageRef place) {
        PageRow.Id id = new PageRow.Id(volumeEnd, pages++);
        Id128 tenant = stored.owners().get(object - 1);
        int bytes = 0;
        for (int entry = 0; entry < page.size(); entry++) {
            Links.Expected link = check(page, entry, id);
            tenant = tenant.equals(Id128.ZERO) ? link.owner() : tenant;
            WireReader.require(link.owner().equals(tenant), "an entry lies among another tenant's");
            addEntry(page.array(), page.index(entry), id);
            bytes += page.length(entry);
            weigh(layout.weight());
        }
        rows.addToIndex(new Row(Keys.page(id), new PageRow(place, tenant.high(), bytes).encode()));
        return bytes;
    }

    /** A few stored bytes can stand for very many rows, and a leader that lies must not use up its signers' heaps. */
    private void weigh(int more) {
        weight += more;
        WireReader.require(weight <= 4L * Volume.MAX_BYTES, "no volume holds so much");
    }

    /** Leaves the entry in {@link #layout}. */
    private Links.Expected check(BodyPage page, int entry, PageRow.Id id) {
        long at = page.index(entry) - first;
        WireReader.require(at >= 0 && at < links.size() && awaited.get((int) at), "it has an entry too many");
        awaited.clear((int) at);
        Links.Expected link = links.get((int) at);
        WireReader in = page.reader(entry);
        WireReader.require(
                Shards.read(in) == objects.shard() && in.number() == link.term() && in.number() == first + at
                        && Hash.read(in).equals(link.previous()) && link.page() == id.number(),
                "an entry is not where its chain says");
        layout.read(in.u8(), in);
        WireReader.require(!in.hasMore() && layout.tenantId().equals(link.owner())
                && layout.digest(page.array()).equals(link.bodyDigest()), "an entry is not that of its chain");
        return link;
    }

    private void addEntry(byte[] bytes, long index, PageRow.Id page) {
        Usage usage = Usage.NONE;
        long leastMillis = Long.MAX_VALUE;
        long greatestMillis = Long.MIN_VALUE;
        for (int section = 0; section < layout.sections(); section++) {
            Id128 stream = layout.streamKey(bytes, section);
            List<Id128> keys = new ArrayList<>(layout.endEvent(section) - layout.firstEvent(section));
            long size = 0;
            for (int event = layout.firstEvent(section); event < layout.endEvent(section); event++) {
                keys.add(layout.eventKey(bytes, stream, event));
                size += layout.eventSize(bytes, event);
                long millis = layout.occurredMillis(bytes, event);
                leastMillis = Math.min(leastMillis, millis);
                greatestMillis = Math.max(greatestMillis, millis);
            }
            rows.addSection(new VersionRow(index, page, size), stream, layout.firstVersion(section),
                    layout.ids(bytes, section), keys,
                    rows.isOfFifthLevel && (keys.size() > 1 || layout.sections() > 1)
                            ? layout.firstEvent(section)
                            : -1);
            String name = layout.stream(bytes, section);
            if (layout.firstVersion(section) == 1) {
                rows.addName(layout.tenantId(), name);
            }
            usage = name.startsWith(Limits.RESERVED_PREFIX) ? usage : usage.plus(new Usage(keys.size(), size));
        }
        TenantRow row = new TenantRow(index, index, usage, leastMillis, greatestMillis);
        addToSpan(layout.tenantId(), rows.isOfFifthLevel ? row.blurredAround(layout.timeMillis()) : row);
        rows.timeMillis = index == lastWithEvents ? layout.timeMillis() : rows.timeMillis;
    }

    private void addToSpan(Id128 tenant, TenantRow entry) {
        spans.merge(new Span(tenant, entry.firstIndex() >>> Keys.SHORT_SPAN_BITS), entry, TenantRow::plus);
    }

    /** Rows with the same key are combined as their table is written. */
    private void addTenantRows() {
        spans.forEach((span, row) -> {
            byte[] value = row.encode();
            for (Id128 tenant : List.of(span.tenant, Id128.ZERO)) {
                rows.addToIndex(new Row(Keys.span(tenant, Keys.SHORT_SPAN_BITS, row.firstIndex()), value));
                rows.addToIndex(new Row(Keys.span(tenant, Keys.LONG_SPAN_BITS, row.firstIndex()), value));
                rows.addToHeads(new Row(Keys.tenant(tenant), value));
            }
        });
    }
}
