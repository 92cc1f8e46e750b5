package dev.hawser.archive.shard;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.table.Row;
import dev.hawser.archive.table.Tables;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.archive.Table;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EntryView;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Sought;
import dev.hawser.protocol.log.Stretch;
import dev.hawser.protocol.log.Usage;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a base covers. Every answer, absence too, is proved by the base; anything else is an exception from the
 * pages' source. It remembers where it last read, so it is for one reader, and is cheap to make.
 */
public final class ArchivedLog {
    /** A reader whose next stretch is this near to its last will probably want those after it as well. */
    private static final int NEAR_BYTES = 1 << 20;

    /** An entry's position, and the high half of its owner's id. */
    public record Slot(LogPosition position, long owner) {}

    /** Where the stretch that ends at an index lies. */
    public record Piece(long last, PageRef page) {}

    private final Hash cluster;
    private final Base base;
    private final PageReader indexPages;
    private final PageReader volumePages;
    private @Nullable Slots slots;
    private @Nullable Stretch stretch;
    private @Nullable PageRef stretchPage;
    private byte[] versionSought = {};
    private int versionTable;

    /** The two readers have caches of their own, so that a long read does not push out what appends need. */
    public ArchivedLog(Hash cluster, Base base, PageReader indexPages, PageReader volumePages) {
        this.cluster = cluster;
        this.base = base;
        this.indexPages = indexPages;
        this.volumePages = volumePages;
    }

    public Base base() {
        return base;
    }

    /** Of an entry from 1 to the base's end, as for all that take an index. */
    public Slot slot(long index) {
        if (slots == null || !slots.has(index)) {
            PageRef page = pageOf(Keys.slots(index), index);
            boolean scans = slots != null && slots.has(index - 1);
            slots = scans
                    ? Slots.decode(volumePages.inOrder(page, volumePages.sharedWindowBytes()))
                    : volumePages.decoded(page, Slots.class, Slots::decode);
        }
        return slots.get(index);
    }

    /** Reads, and so checks, the pages that hold the slots of a range of one volume's entries. */
    public void requireSlots(long first, long last) {
        for (long index = first; index <= last; index = (Math.ceilDiv(index, Slots.PER_PAGE) * Slots.PER_PAGE) + 1) {
            volumePages.inOrder(pageOf(Keys.slots(index), index));
        }
    }

    private PageRef pageOf(byte[] key, long index) {
        Table table = base.index().get(tableOf(index));
        return PageRef.read(new WireReader(Objects.requireNonNull(Tables.ceiling(indexPages, table, key)).value()));
    }

    /** The stretches from the one that holds an entry to the end of its volume. It reads none of them. */
    public List<Piece> restOfVolume(long index) {
        List<Piece> pieces = new ArrayList<>();
        for (long next = index; next <= base.end().index(); next = pieces.getLast().last + 1) {
            Row row = Objects.requireNonNull(
                    Tables.ceiling(indexPages, base.index().get(tableOf(next)), Keys.stretch(next)));
            PageRef page = PageRef.read(new WireReader(row.value()));
            if (!pieces.isEmpty() && !pieces.getLast().page.object().equals(page.object())) {
                break;
            }
            pieces.add(new Piece(Keys.lastIndexOf(row.key()), page));
        }
        return pieces;
    }

    private int tableOf(long index) {
        int at = 0;
        while (base.index().get(at).lastIndex() < index) {
            at++;
        }
        return at;
    }

    /** The stretch that holds an entry, in the form in which it was archived. */
    public Stretch stretch(long index) {
        if (stretch == null || index < stretch.firstIndex() || index > stretch.end().index()) {
            PageRef page = pageOf(Keys.stretch(index), index);
            boolean near = stretchPage != null && stretchPage.object().equals(page.object())
                    && Math.abs(stretchPage.offset() - page.offset()) < NEAR_BYTES;
            int window = volumePages.sharedWindowBytes();
            byte[] bytes = near || volumePages.hasWindow(page, window)
                    ? volumePages.inOrder(page, window)
                    : volumePages.bytes(page);
            stretch = Volume.readStretch(cluster, new WireReader(bytes));
            stretchPage = page;
        }
        return stretch;
    }

    /** The sealed batch that holds an entry. */
    public SealedBatch run(long index) {
        Stretch holding = stretch(index);
        return holding instanceof Run run ? run.batch() : (SealedBatch) holding;
    }

    public Entry entry(long index) {
        Stretch holding = stretch(index);
        int place = (int) (index - holding.firstIndex());
        return holding instanceof Run run ? run.entries().entry(place) : ((SealedBatch) holding).entries().get(place);
    }

    public EntryView view(long index) {
        byte[] bytes;
        if (stretch(index) instanceof Run run) {
            Block block = run.entries();
            int place = (int) (index - run.firstIndex());
            bytes = Arrays.copyOfRange(block.bytes(), block.start(place), block.end(place));
        } else {
            WireWriter out = new WireWriter();
            entry(index).write(out);
            bytes = out.toBytes();
        }
        return new EntryView(cluster, bytes, bytes.length);
    }

    /** An index, not below {@code from}, before which no entry from there on has a sought event. It may lie past the end. */
    public long skipTo(Sought sought, long from) {
        return from;
    }

    /** A tenant's part of all that the base covers. */
    public Usage usage(Id128 tenant) {
        Usage usage = Usage.NONE;
        for (long index = 1; index <= base.end().index(); index++) {
            usage = slot(index).owner() == tenant.high() ? usage.plus(Usage.of(view(index), tenant)) : usage;
        }
        return usage;
    }

    /** The index of the entry that holds a version of a stream, or 0. */
    public long findVersion(Id128 stream, StreamHead head, long version) {
        if (version < 1 || version >= head.version()) {
            return version == head.version() ? head.index() : 0;
        }
        byte[] key = Keys.version(stream, version);
        boolean goesOn = Keys.haveOneStream(key, versionSought) && Arrays.compareUnsigned(versionSought, key) <= 0;
        for (int at = goesOn ? versionTable : tableOf(head.firstIndex()); at < base.index().size(); at++) {
            Row row = Tables.ceiling(indexPages, base.index().get(at), key);
            if (row != null && Keys.haveOneStream(key, row.key())) {
                versionSought = key;
                versionTable = at;
                return new WireReader(row.value()).number();
            }
        }
        return 0;
    }

    /** The index of the entry that holds an event, or 0 if none does through {@code through}. */
    public long findEvent(Id128 stream, StreamHead head, Id128 event, long through) {
        if (head.firstIndex() > through) {
            return 0;
        }
        byte[] key = Keys.event(stream, event);
        List<Table> tables = base.index().subList(tableOf(head.firstIndex()),
                tableOf(Math.min(head.index(), through)) + 1);
        for (Table table : tables) {
            byte[] value = Tables.get(indexPages, table, key);
            if (value != null) {
                return new WireReader(value).number();
            }
        }
        return 0;
    }
}
