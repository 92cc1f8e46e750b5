package dev.hawser.engine.archive;

import dev.hawser.archive.pages.PageCache;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.ArchivedLog.Piece;
import dev.hawser.archive.shard.ArchivedLog;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.table.TableCheck;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.Table;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoredBase;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Comes before a trim. Days may have passed since a volume was certified, so each member reads back every byte that is to
 * replace its own entries, the base and tables that were written with each volume, and the newest tables that lead there. It reads all of a volume before it gives up the first entry, since
 * only a whole one can be written again.
 */
final class LastLook {
    /** A longer trim is made in parts, so that each follows soon after its reading. */
    private static final int MOST_VOLUMES = 16;
    /** The base of a volume that is this near to the newest is found through the store, and any other through the log. */
    private static final int NEAR_VOLUMES = 16;
    private static final int CACHE_BYTES = 2 << 20;

    /** What has been read back. Another look can go on from it. */
    static final class Seen {
        private final Set<Table> tables = new HashSet<>();
        private long next;

        /** An entry of the volume that is to be read next. */
        long place() {
            return next;
        }
    }

    private final Store store;
    private final ShardObjects objects;
    private final PageReader pages;
    private final ArchivedLog archived;
    private final Seen seen;
    /** An earlier trim has read these, and one that is lost later follows from the volumes. Each is read again with its own. */
    private final List<Table> reliedOnBefore;
    private final boolean mayEndEarly;
    private long through;
    private int volumes;
    private @Nullable TableCheck check;
    private final Certified newest;
    /** By their ends, the newest few bases. */
    private final NavigableMap<Long, Base> bases = new TreeMap<>();
    /** How far the present volume has been read, or 0; and the tables that were written with it. */
    private long readThrough;
    private List<Table> ownTables = List.of();

    private LastLook(Store store, ShardObjects objects, Certified newest, long through, Seen seen,
            boolean mayEndEarly) {
        this.store = store;
        this.objects = objects;
        this.newest = newest;
        Base base = objects.base(newest.certificate().statement().base());
        bases.put(base.end().index(), base);
        this.through = through;
        this.seen = seen;
        this.mayEndEarly = mayEndEarly;
        // A cache of its own, since a page that was read long ago proves nothing of the store.
        pages = new PageReader(objects.shard(), objects, new PageCache(CACHE_BYTES));
        archived = new ArchivedLog(objects.cluster(), base, pages, pages);
        StoredBase stored = store.trims().base(objects.shard());
        seen.next = Math.max(seen.next, stored == null ? 1 : stored.trimmed().index() + 1);
        reliedOnBefore = stored == null ? List.of() : relied(stored.base(), stored.trimmed().index());
    }

    /** {@code through} ends a stored run. */
    static LastLook beforeTrim(Store store, ShardObjects objects, Certified newest, long through, Seen seen) {
        return new LastLook(store, objects, newest, through, seen, true);
    }

    /** Of all through that entry that this replica has not trimmed. */
    static LastLook ofKept(Store store, ShardObjects objects, Certified newest, long through, Seen seen) {
        return new LastLook(store, objects, newest, through, seen, false);
    }

    Base base() {
        return archived.base();
    }

    /** How far the replica may trim, once the look is over. */
    long through() {
        return through;
    }

    /** Returns whether the look is over. Throws {@link StoreException} if the copies must stay. */
    boolean step() {
        if (seen.next <= through) {
            readVolume();
            return false;
        }
        return readSome(
                relied(archived.base(), through).stream().filter(table -> !reliedOnBefore.contains(table)).toList());
    }

    /** Returns whether all have been read. */
    private boolean readSome(List<Table> tables) {
        Table table = tables.stream().filter(each -> !seen.tables.contains(each)).findFirst().orElse(null);
        if (table != null) {
            check = check == null ? new TableCheck(pages, table) : check;
            if (check.step()) {
                seen.tables.add(table);
                check = null;
            }
        }
        return table == null;
    }

    private void readVolume() {
        try {
            if (readThrough == 0) {
                readThrough = read(archived.restOfVolume(seen.next));
            } else if (readSome(ownTables)) {
                seen.next = readThrough + 1;
                readThrough = 0;
                if (++volumes >= MOST_VOLUMES) {
                    endHere();
                }
            }
        } catch (StoreException failure) {
            check = null;
            // What has been read may go, and the next trim begins with the failure.
            if (!endHere()) {
                throw failure;
            }
        }
    }

    /** A restore checks each volume by making its base again, and so needs tables that later ones have taken in. */
    private List<Table> tablesWrittenWith(long end) {
        Certified certified = base().end().index() - end > NEAR_VOLUMES * (end + 1 - seen.next)
                ? throughTheLog(end)
                : null;
        while (certified == null && bases.firstKey() > end) {
            try {
                Base before = objects.base(bases.firstEntry().getValue().previous());
                bases.put(before.end().index(), before);
            } catch (StoreException failure) {
                // A lost base is written again only if it is missed while its own volume is read.
                certified = failure.missingName() == null ? null : newest.ofVolumeWith(store, end);
                if (certified == null) {
                    throw failure;
                }
            }
        }
        Base own = certified == null
                ? Objects.requireNonNull(bases.get(end))
                : objects.base(certified.certificate().statement().base());
        return Stream.concat(own.index().stream(), own.heads().stream()).filter(table -> table.lastIndex() == end)
                .toList();
    }

    /** Null also if damage hides it: once every peer has trimmed that entry, only this trim gets rid of it. */
    private @Nullable Certified throughTheLog(long end) {
        try {
            return newest.ofVolumeWith(store, end);
        } catch (DamagedException damage) {
            return null;
        }
    }

    private boolean endHere() {
        long end = mayEndEarly ? Retention.runEndBy(store, objects.shard(), Math.min(through, seen.next - 1)) : 0;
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
        archived.requireSlots(seen.next, pieces.getLast().last());
        ownTables = isWhole ? tablesWrittenWith(pieces.getLast().last()) : List.of();
        return pieces.getLast().last();
    }

    private static List<Table> relied(Base base, long trimmed) {
        long earlier = base.index().stream().filter(table -> table.lastIndex() < trimmed).count();
        return Stream.concat(base.index().stream().limit(earlier + 1), base.heads().stream()).toList();
    }
}
