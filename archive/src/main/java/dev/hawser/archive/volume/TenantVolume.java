package dev.hawser.archive.volume;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.Content;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.Body;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.Header;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Stretch;
import dev.hawser.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A volume from level 4: one object of {@link ChainPage}s, and objects of {@link BodyPage}s, in which the entries are sorted by tenant
 * and stream. An entry of several streams lies with its first. See {@code journal/volumes-by-tenant.md}.
 */
public final class TenantVolume implements Volume {
    /** A page ends with its stream once it has the first size, and anywhere once it has the second. */
    private static final int LEAST_PAGE_BYTES = 8 << 10;
    private static final int MOST_PAGE_BYTES = 64 << 10;
    /** A tenant with so much gets objects of its own, which can be deleted without touching any other's. */
    private static final int OWN_OBJECT_BYTES = 256 << 10;
    /** An object ends at this size, and objects are uploaded together once they have it between them. */
    private static final int OBJECT_BYTES = 4 << 20;

    private static final class Item {
        final Id128 tenant;
        final String stream;
        final Hash bodyDigest;
        final int offset;
        final int length;
        int page;

        Item(Id128 tenant, String stream, Hash bodyDigest, int offset, int length) {
            this.tenant = tenant;
            this.stream = stream;
            this.bodyDigest = bodyDigest;
            this.offset = offset;
            this.length = length;
        }
    }

    private static final class Share {
        final List<Item> items = new ArrayList<>();
        int bytes;

        Id128 objectOwner() {
            return bytes >= OWN_OBJECT_BYTES ? items.getFirst().tenant : Id128.ZERO;
        }
    }

    /** A stretch: either one entry that lies in the chain, or items. */
    private record Sealed(Header first, Seal seal, @Nullable Body body, List<Item> items) {}

    private final VolumeBuffer buffer;
    private final WireWriter out;
    private final List<Sealed> stretches = new ArrayList<>();
    private final Map<Id128, Share> shares = new LinkedHashMap<>();
    private int size;
    private long weight;
    private @Nullable LogPosition end;

    /** Null until the upload begins. */
    private @Nullable ArrayDeque<Share> unwritten;
    private int nextItem;
    private int pages;
    private int objectStart;
    private final List<PageRef> written = new ArrayList<>();
    private final List<Id128> owners = new ArrayList<>();
    /** The objects that lie in {@link #out}, one after another. */
    private final List<PageRef> unsent = new ArrayList<>();

    TenantVolume(VolumeBuffer buffer) {
        this.buffer = buffer;
        out = buffer.uploads;
    }

    @Override
    public void add(Stretch stretch) {
        stretches.add(stretch instanceof Run run ? take(run) : take((SealedBatch) stretch));
        weight += stretch.weight();
        end = stretch.end();
    }

    private Sealed take(Run run) {
        Block block = run.entries();
        List<Item> items = new ArrayList<>(run.size());
        for (int entry = 0; entry < run.size(); entry++) {
            items.add(
                    keep(block.tenantId(entry), block.stream(entry, 0), block.header(entry).bodyDigest(), block.bytes(),
                            block.start(entry), block.end(entry)));
        }
        return new Sealed(block.header(0), run.seal(), null, items);
    }

    private Sealed take(SealedBatch batch) {
        if (ChainPage.holds(batch.first().body())) {
            return new Sealed(batch.first().header(), batch.seal(), batch.first().body(), List.of());
        }
        List<Item> items = new ArrayList<>();
        for (Entry entry : batch.entries()) {
            entry.write(out.reset());
            List<EventBatch> sections = entry.body().sections();
            items.add(keep(entry.body().owner(), sections.isEmpty() ? "" : sections.getFirst().unsequenced().stream(),
                    entry.header().bodyDigest(), out.array(), 0, out.size()));
        }
        return new Sealed(batch.first().header(), batch.seal(), null, items);
    }

    private Item keep(Id128 tenant, String stream, Hash bodyDigest, byte[] encoding, int from, int to) {
        Item item = new Item(tenant, stream, bodyDigest, size, to - from);
        System.arraycopy(encoding, from, buffer.room(size + item.length), size, item.length);
        size += item.length;
        Share share = shares.computeIfAbsent(tenant, _ -> new Share());
        share.items.add(item);
        share.bytes += item.length;
        return item;
    }

    @Override
    public long weight() {
        return weight;
    }

    /** The end's hash covers every entry, but not where the seals are. */
    @Override
    public long usualAttempt(Hash previousBase) {
        WireWriter content = Objects.requireNonNull(end).write(previousBase.write(new WireWriter()));
        stretches.forEach(stretch -> stretch.seal.write(content.number(stretch.first.index())));
        return Sha256.of(content).a();
    }

    @Override
    public @Nullable StoredVolume uploadSome(ShardObjects objects, long attempt, Runnable pause) {
        if (unwritten == null) {
            out.reset();
            unwritten = shares.values().stream().sorted(Comparator.comparing(share -> share.bytes >= OWN_OBJECT_BYTES))
                    .collect(Collectors.toCollection(ArrayDeque::new));
        }
        if (unwritten.isEmpty()) {
            writeChain();
            written.addFirst(endObject(new ObjectId(attempt, 0)));
            send(objects);
            return StoredVolume.byTenant(attempt, written, owners);
        } else if (objectStart >= OBJECT_BYTES) {
            send(objects);
        } else {
            writePages(unwritten, attempt);
        }
        return null;
    }

    private void writePages(ArrayDeque<Share> left, long attempt) {
        try (BodyPage.Writer page = new BodyPage.Writer()) {
            for (int bytes = 0; bytes < PIECE_BYTES && !left.isEmpty() && objectStart < OBJECT_BYTES;) {
                Share share = left.element();
                bytes += writePage(share.items, page);
                if (nextItem == share.items.size()) {
                    left.remove();
                    nextItem = 0;
                }
                if (left.isEmpty() || !left.element().objectOwner().equals(share.objectOwner())
                        || out.size() - objectStart >= OBJECT_BYTES) {
                    owners.add(share.objectOwner());
                    written.add(endObject(new ObjectId(attempt, owners.size())));
                }
            }
        }
    }

    /** Returns its size before any compression. */
    private int writePage(List<Item> items, BodyPage.Writer page) {
        if (nextItem == 0) {
            items.sort(Comparator.comparing(item -> item.stream));
        }
        Item item;
        do {
            item = items.get(nextItem++);
            item.page = pages;
            page.add(buffer.room(size), item.offset, item.length);
        } while (nextItem < items.size()
                && page.size() < (items.get(nextItem).stream.equals(item.stream) ? MOST_PAGE_BYTES : LEAST_PAGE_BYTES));
        int bytes = page.size();
        page.end(item.tenant, out);
        pages++;
        return bytes;
    }

    private void writeChain() {
        ChainPage.Writer chain = new ChainPage.Writer(out, Objects.requireNonNull(end).index());
        for (Sealed stretch : stretches) {
            chain.beginStretch(stretch.first, Math.max(1, stretch.items.size()), stretch.seal);
            if (stretch.body != null) {
                chain.add(stretch.body);
            }
            stretch.items.forEach(item -> chain.add(item.tenant, item.bodyDigest, item.page));
        }
        chain.endPage();
    }

    private PageRef endObject(ObjectId id) {
        int length = out.size() - objectStart;
        unsent.add(new PageRef(id, 0, length,
                id.number() == 0
                        ? PageRef.digest(out.array(), objectStart, length)
                        : BodyPage.digestOfObject(BodyPage.pagesOf(id, out.array(), objectStart, length))));
        objectStart = out.size();
        return unsent.getLast();
    }

    private void send(ShardObjects objects) {
        Map<String, Content> uploads = new LinkedHashMap<>();
        int offset = 0;
        for (PageRef object : unsent) {
            uploads.put(objects.name(object.object()), Content.of(out.array(), offset, object.length()));
            offset += object.length();
        }
        objects.store().putAll(uploads);
        unsent.clear();
        out.reset();
        objectStart = 0;
    }
}
