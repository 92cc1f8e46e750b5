package dev.hawser.engine.archive;

import dev.hawser.archive.pages.PageCache;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.ArchivedLog;
import dev.hawser.archive.shard.ArchivedLog.Piece;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.table.TableCheck;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.Table;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoredBase;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Comes before a trim. Days may have passed since a volume was certified, so each member reads back every byte that is to
 * replace its own entries, and the tables that lead there. It reads all of a volume before it gives up the first entry, since
 * only a whole one can be written again.
 */
final class LastLook {
    /** A longer trim is made in parts, so that each follows soon after its reading. */
    private static final int MOST_VOLUMES = 16;
    private static final int CACHE_BYTES = 2 << 20;

    private final Store store;
    private final ShardObjects objects;
    private final PageReader pages;
    private final ArchivedLog archived;
    private final ArrayDeque<TableCheck> tables = new ArrayDeque<>();
    private long through;
    private long next;
    private int volumes;

    /** {@code through} ends a stored run. */
    LastLook(Store store, ShardObjects objects, Base base, long through) {
        this.store = store;
        this.objects = objects;
        this.through = through;
        // A cache of its own, since a page that was read long ago proves nothing of the store.
        pages = new PageReader(objects.shard(), objects, new PageCache(CACHE_BYTES));
        archived = new ArchivedLog(objects.cluster(), base, pages, pages);
        next = store.trims().trimmed(objects.shard()) + 1;
    }

    /** How far the replica may trim, once the look is over. */
    long through() {
        return through;
    }

    /** An entry of the volume that it is reading. */
    long place() {
        return next;
    }

    /** Returns whether the look is over. Throws {@link StoreException} if the trim must wait. */
    boolean step() {
        if (next <= through) {
            readVolume();
            if (next > through) {
                queueTables();
            }
        } else if (!tables.isEmpty() && tables.element().step()) {
            tables.remove();
        }
        return next > through && tables.isEmpty();
    }

    private void readVolume() {
        try {
            next = read(archived.restOfVolume(next)) + 1;
        } catch (StoreException failure) {
            // What has been read may go, and the next trim begins with the failure.
            if (!endHere()) {
                throw failure;
            }
        }
        if (++volumes >= MOST_VOLUMES) {
            endHere();
        }
    }

    private boolean endHere() {
        long end = Retention.runEndBy(store, objects.shard(), Math.min(through, next - 1));
        through = end == 0 ? through : end;
        return end != 0;
    }

    /** Returns the last index that it has read. */
    private long read(List<Piece> rest) {
        boolean isWhole = rest.getFirst().page().offset() == 0;
        List<Piece> pieces = isWhole
                ? rest
                : rest.subList(0, Math.min(rest.size(),
                        1 + (int) rest.stream().takeWhile(piece -> piece.last() < through).count()));
        try {
            objects.requirePages(pieces.stream().map(Piece::page).toList());
        } catch (StoreException failure) {
            if (failure.kind() == StoreException.Kind.WRONG && isWhole) {
                throw new StoreException(failure.kind(), failure.getMessage()
                        + "; this node keeps its copy, and writes the object again if you move it out of the archive");
            }
            throw failure;
        }
        archived.requireSlots(next, pieces.getLast().last());
        return pieces.getLast().last();
    }

    /** Each table is read once, by the first trim that relies on it. One that is lost later follows from the volumes. */
    private void queueTables() {
        StoredBase stored = store.trims().base(objects.shard());
        List<Table> known = stored == null ? List.of() : relied(stored.base(), stored.trimmed().index());
        relied(archived.base(), through).stream().filter(table -> !known.contains(table))
                .forEach(table -> tables.add(new TableCheck(pages, table)));
    }

    private static List<Table> relied(Base base, long trimmed) {
        long earlier = base.index().stream().filter(table -> table.lastIndex() < trimmed).count();
        return Stream.concat(base.index().stream().limit(earlier + 1), base.heads().stream()).toList();
    }
}
