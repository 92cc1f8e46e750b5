package dev.hawser.archive.shard;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.table.Row;
import dev.hawser.archive.table.Tables;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.Table;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.PurgeRecord;
import dev.hawser.protocol.log.TimeMark;
import dev.hawser.protocol.log.UnsequencedAppend;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tenants that have entries under a base. Every call may throw as the reader's source does. */
public record ArchivedTenants(Hash cluster, Base base, PageReader pages) {
    private static final Set<Id128> NO_TENANTS = Set.of(Id128.ZERO, TimeMark.OWNER, PurgeRecord.OWNER);
    /** No byte of UTF-8 is as great. */
    private static final byte[] PAST_ALL_NAMES = {-1};

    public Set<Id128> ids() {
        Set<Id128> ids = new LinkedHashSet<>();
        for (Table table : base.heads()) {
            Tables.scan(pages, table, Keys.tenant(Id128.ZERO))
                    .forEachRemaining(row -> Stream.ofNullable(Keys.tenantOf(row.key())).forEach(ids::add));
            // Volumes in log order add no tenant's row.
            for (Id128 id = base.logOrderThrough() == 0
                    ? null
                    : namedAfter(table, Id128.ZERO); id != null; id = namedAfter(table, id)) {
                ids.add(id);
            }
        }
        ids.removeAll(NO_TENANTS);
        return ids;
    }

    private @Nullable Id128 namedAfter(Table table, Id128 tenant) {
        Row next = Tables.ceiling(pages, table, Keys.name(tenant, PAST_ALL_NAMES));
        return next == null ? null : Keys.tenantOfName(next.key());
    }

    /** Of one of those that has not been deleted. */
    public String name(Id128 id) {
        TenantRow all = TenantRow.find(pages, base, id);
        long index = all != null
                ? all.firstIndex()
                : Objects.requireNonNull(StreamHead.find(pages, base, UnsequencedAppend.streamKey(id,
                        StreamHead.names(pages, base, id, new byte[0], 1).getFirst()))).firstIndex();
        return new ArchivedLog(cluster, base, pages, pages).view(index).tenant();
    }
}
