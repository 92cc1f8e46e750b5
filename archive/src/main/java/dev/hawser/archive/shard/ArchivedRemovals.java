package dev.hawser.archive.shard;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.table.Row;
import dev.hawser.archive.table.Tables;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.Table;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Coverage;
import dev.hawser.protocol.log.Remains;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.log.UnsequencedAppend;
import java.util.Iterator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** The removals that a certified base proves. A question may need its heads, and so throw as their source does. */
public record ArchivedRemovals(Base base, PageReader heads) implements Coverage {
    @Override
    public Remains leaves(Id128 tenantId, String stream, long index) {
        return Coverage.of(base.rulings(), this::isErased).leaves(tenantId, stream, index);
    }

    public boolean isErased(Removal erasure) {
        return isErased(UnsequencedAppend.streamKey(erasure.tenantId(), erasure.name()));
    }

    private boolean isErased(Id128 streamKey) {
        StreamHead head = StreamHead.newest(heads, base, streamKey);
        return head != null && head.isErased();
    }

    /** The indexes of the entries after this one that erase a stream, in their order. It reads every table of heads that is newer. */
    public List<Long> erasuresAfter(long index) {
        SortedSet<Long> places = new TreeSet<>();
        for (Table table : base.heads().stream().filter(each -> each.lastIndex() > index).toList()) {
            for (Iterator<Row> rows = Tables.scan(heads, table, Keys.head(Id128.ZERO)); rows.hasNext();) {
                Row row = rows.next();
                if (!Keys.isHead(row.key())) {
                    break;
                }
                StreamHead head = StreamHead.decode(row.value());
                if (head.isErased() && head.index() > index) {
                    places.add(head.index());
                }
            }
        }
        return List.copyOf(places);
    }

    /** The one at such an index. From any thread. */
    public Removal erasureAt(Hash cluster, long index) {
        if (new ArchivedLog(cluster, base, heads, heads).entry(index).body() instanceof RulingEntry entry
                && entry.ruling() instanceof Removal removal && removal.scope() == Removal.Scope.STREAM) {
            return removal;
        }
        throw StoreException.wrong("heads of shard " + base.shard(), "entry " + index + " is no erasure");
    }
}
