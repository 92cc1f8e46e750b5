package dev.hawser.archive.shard;

import dev.hawser.archive.pages.Editions;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.Spool;
import dev.hawser.archive.table.Row;
import dev.hawser.archive.table.Tables;
import dev.hawser.archive.volume.LogOrderVolume;
import dev.hawser.archive.volume.PurgedPage;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.Coverage;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Stretch;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads {@link LogOrderVolume}s. */
public final class LogOrderReader implements VolumeReader {
    /** A reader whose next stretch is this near to its last will probably want those after it as well. */
    private static final int NEAR_BYTES = 1 << 20;

    /** Where the stretch that ends at an index lies. */
    public record Piece(long last, PageRef page) {}

    private final Hash cluster;
    private final long through;
    private final IndexTables tables;
    private final PageReader volumePages;
    private final Editions editions;
    private final Coverage removals;
    private final Spool spool;
    private @Nullable Slots slots;
    private @Nullable Stretch stretch;
    private @Nullable PageRef stretchPage;

    public LogOrderReader(Hash cluster, Base base, PageReader indexPages, PageReader volumePages, Coverage removals) {
        this(cluster, base, indexPages, volumePages, removals, Spool.NONE);
    }

    LogOrderReader(Hash cluster, Base base, PageReader indexPages, PageReader volumePages, Coverage removals,
            Spool spool) {
        this.spool = spool;
        this.cluster = cluster;
        through = base.logOrderThrough();
        tables = new IndexTables(base.index(), indexPages);
        this.volumePages = volumePages;
        this.removals = removals;
        editions = new Editions(volumePages);
    }

    @Override
    public ArchivedLog.Slot slot(long index) {
        if (slots == null || !slots.has(index)) {
            PageRef page = tables.pageAt(Keys.slots(index), index);
            boolean scans = slots != null && slots.has(index - 1);
            slots = scans
                    ? Slots.decode(bytes(page, true))
                    : spool.seat(volumePages.shard(), page).behind(volumePages).decoded(page, Slots.KIND);
        }
        return slots.get(index);
    }

    private byte[] bytes(PageRef page, boolean scans) {
        int window = volumePages.sharedWindowBytes();
        if (volumePages.hasWindow(page, window)) {
            return volumePages.inOrder(page, window);
        }
        Spool.Seat seat = spool.seat(volumePages.shard(), page);
        PageReader pages = seat.behind(volumePages);
        byte[] spooled = pages.shelf().get().apply(page);
        if (spooled != null) {
            return spooled;
        } else if (!scans) {
            return pages.bytes(page);
        }
        seat.take(window);
        return pages.inOrder(page, window);
    }

    /** Reads, and so checks, the pages that hold the slots of a range of one volume's entries. */
    void requireSlots(long first, long last) {
        for (long index = first; index <= last; index = (Math.ceilDiv(index, Slots.PER_PAGE) * Slots.PER_PAGE) + 1) {
            volumePages.inOrder(tables.pageAt(Keys.slots(index), index));
        }
    }

    /** The stretches from the one that holds an entry to the end of its volume. It reads none of them. */
    public List<Piece> restOfVolume(long index) {
        List<Piece> pieces = new ArrayList<>();
        for (long next = index; next <= through; next = pieces.getLast().last + 1) {
            Row row = Objects.requireNonNull(Tables.ceiling(tables.pages(), tables.of(next), Keys.stretch(next)));
            if (!pieces.isEmpty() && !pieces.getLast().page.object().equals(row.page().object())) {
                break;
            }
            pieces.add(new Piece(Keys.lastIndexOf(row.key()), row.page()));
        }
        return pieces;
    }

    @Override
    public Stretch stretch(long index) {
        if (stretch == null || index < stretch.firstIndex() || index > stretch.end().index()) {
            Row row = Objects.requireNonNull(Tables.ceiling(tables.pages(), tables.of(index), Keys.stretch(index)));
            stretch = editions.read(List.of(row.page()), found -> {
                byte[] bytes = fetch(found.getFirst());
                return found.getFirst().hash().equals(row.page().hash())
                        ? LogOrderVolume.readStretch(cluster, new WireReader(bytes))
                        : proved(PurgedPage.read(cluster, bytes), index, Keys.lastIndexOf(row.key()));
            });
        }
        return stretch;
    }

    /** Nothing here proves its seal, which whoever is given one checks. */
    private SealedBatch proved(PurgedPage page, long wanted, long last) {
        long index = last - page.entries().size();
        WireReader.require(index >= 0 && index < wanted && page.seal() != null,
                "a page has other entries than its chain says");
        for (Entry entry : page.entries()) {
            PurgedPage.prove(entry, slot(++index).position(), removals);
        }
        return new SealedBatch(page.entries(), Objects.requireNonNull(page.seal()));
    }

    private byte[] fetch(PageRef page) {
        boolean near = stretchPage != null && stretchPage.object().equals(page.object())
                && Math.abs(stretchPage.offset() - page.offset()) < NEAR_BYTES;
        if (stretchPage != null && !stretchPage.object().equals(page.object())) {
            spool.seat(volumePages.shard(), stretchPage).leave();
        }
        byte[] bytes = bytes(page, near);
        stretchPage = page;
        return bytes;
    }

    @Override
    public byte[] encoding(long index) {
        Stretch holding = stretch(index);
        int place = (int) (index - holding.firstIndex());
        if (holding instanceof Run run) {
            Block block = run.entries();
            return Arrays.copyOfRange(block.bytes(), block.start(place), block.end(place));
        }
        WireWriter out = new WireWriter();
        ((SealedBatch) holding).entries().get(place).write(out);
        return out.toBytes();
    }
}
