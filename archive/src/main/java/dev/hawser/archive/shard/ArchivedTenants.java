package dev.hawser.archive.shard;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.table.Tables;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.PurgeRecord;
import dev.hawser.protocol.log.TimeMark;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The tenants that have entries in a base's volumes by tenant. Every call may throw as the reader's source does. */
public record ArchivedTenants(Hash cluster, Base base, PageReader pages) {
    private static final Set<Id128> NO_TENANTS = Set.of(Id128.ZERO, TimeMark.OWNER, PurgeRecord.OWNER);

    public Set<Id128> ids() {
        Set<Id128> ids = new LinkedHashSet<>();
        base.heads().forEach(table -> Tables.scan(pages, table, Keys.tenant(Id128.ZERO))
                .forEachRemaining(row -> Stream.ofNullable(Keys.tenantOf(row.key())).forEach(ids::add)));
        ids.removeAll(NO_TENANTS);
        return ids;
    }

    /** Of one of those that has not been deleted. */
    public String name(Id128 id) {
        return new ArchivedLog(cluster, base, pages, pages)
                .view(Objects.requireNonNull(TenantRow.find(pages, base, id)).firstIndex()).tenant();
    }
}
