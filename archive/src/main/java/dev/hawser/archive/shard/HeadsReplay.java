package dev.hawser.archive.shard;

import dev.hawser.api.Limits;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.pages.Spool;
import dev.hawser.archive.table.Row;
import dev.hawser.archive.table.Tables;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.Table;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.Remains;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.log.Usage;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Makes the rows of some lost leaves of heads from the archived entries. After a purge nothing gives their very bytes, so a sweep takes
 * these in their place. They are the same whether or not a removed event has been purged, so every member gets the same.
 */
final class HeadsReplay {
    private static final int STEP_ENTRIES = 256;

    private final Base base;
    private final List<ObjectId> lost;
    private final VolumeRows rows;
    private final PageReader pages;
    private final ArchivedLog log;
    private final Iterator<Table> tables;
    private final Map<byte[], Row> made = new TreeMap<>(Arrays::compareUnsigned);
    /** Of the present table. */
    private Predicate<byte[]> isLost = _ -> false;
    private long next = 1;
    private long last;

    HeadsReplay(ShardObjects objects, Base base, List<ObjectId> lost, VolumeRows rows) {
        this.base = base;
        this.lost = lost;
        this.rows = rows;
        pages = new PageReader(objects.shard(), objects, PageReader.cacheForScans(4));
        // Only the heads say which streams are erased. Any stub but a tenant's proves its names and versions.
        log = new ArchivedLog(objects.cluster(), base, pages, pages,
                (tenant, _, _) -> isSweptAway(tenant) ? Remains.HEADER : Remains.DIGESTS, Spool.NONE);
        tables = base.heads().iterator();
    }

    /** Returns whether all have been added to the volume's rows. */
    boolean step() {
        if (next <= last) {
            for (long end = Math.min(last, next + STEP_ENTRIES); next <= end; next++) {
                add(log.entry(next));
            }
        } else if (tables.hasNext()) {
            Table table = tables.next();
            last = table.lastIndex();
            isLost = Tables.keysIn(pages, table, lost);
            next = table.leaves().stream().anyMatch(leaves -> lost.contains(leaves.object())) ? next : last + 1;
        } else {
            made.values().forEach(rows::addToHeads);
            made.clear();
            return true;
        }
        return false;
    }

    /** A tenant that was deleted since the last sweep still has its entries, and this sweep needs their names. */
    private boolean isSweptAway(Id128 tenant) {
        return base.rulings().of(tenant).stream().anyMatch(standing -> standing.index() <= base.sweptThrough()
                && standing.ruling() instanceof Removal removal && removal.scope() == Removal.Scope.TENANT);
    }

    private void add(Entry entry) {
        if (entry.body() instanceof ControlEntry) {
            return;
        }
        long index = entry.index();
        Id128 tenant = entry.body().owner();
        boolean isDeleted = isSweptAway(tenant);
        if (entry.body() instanceof RulingEntry ruled && ruled.ruling() instanceof Removal removal
                && removal.scope() == Removal.Scope.STREAM) {
            add(Keys.head(UnsequencedAppend.streamKey(tenant, removal.name())), StreamHead.erasedAt(index)::encode);
            addName(tenant, removal.name());
        } else if (!isDeleted) {
            entry.body().sections().forEach(section -> add(section, index));
        }
        if (index > base.logOrderThrough()) {
            for (Id128 owner : List.of(tenant, Id128.ZERO)) {
                add(Keys.tenant(owner), () -> new TenantRow(index, index,
                        isDeleted ? Usage.NONE : Usage.of(log.view(index), tenant), Long.MIN_VALUE, Long.MAX_VALUE)
                        .encode());
            }
        }
    }

    private void add(EventBatch section, long index) {
        UnsequencedAppend append = section.unsequenced();
        add(Keys.head(append.streamKey()), () -> {
            boolean hasIds = !section.hasStubs()
                    && base.rulings().covering(append.tenantId(), append.stream(), index) == null;
            StreamHead head = new StreamHead(section.lastVersion(), index, index,
                    hasIds
                            ? append.eventIds().stream().reduce(StreamHead::greater).orElseThrow()
                            : new byte[Limits.NAME_BYTES],
                    index);
            return (hasIds ? head : head.withoutId()).encode();
        });
        if (section.firstVersion() == 1) {
            addName(append.tenantId(), append.stream());
        }
    }

    private void addName(Id128 tenant, String stream) {
        add(Keys.name(tenant, stream.getBytes(StandardCharsets.UTF_8)), () -> new byte[0]);
    }

    private void add(byte[] key, Supplier<byte[]> value) {
        if (isLost.test(key)) {
            made.merge(key, new Row(key, value.get()), Keys::combine);
        }
    }
}
