package dev.hawser.archive.shard;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.table.Tables;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Sought;
import dev.hawser.protocol.log.Usage;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sums up a tenant's entries in some range of a shard's log. The tables of heads have one for all that each covers, and the index has
 * one for each span. The tenant zero stands for all.
 *
 * @param leastMillis at most any of its events' times, as a {@link Sought} has them
 */
record TenantRow(long firstIndex, long lastIndex, Usage usage, long leastMillis, long greatestMillis) {
    private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);

    /** Of all that the base has in volumes by tenant, or null if that is nothing. */
    static @Nullable TenantRow find(PageReader heads, Base base, Id128 tenant) {
        return Tables.get(heads, base.heads(), Keys.tenant(tenant)).stream().map(TenantRow::decode)
                .reduce(TenantRow::plus)
                .orElse(null);
    }

    TenantRow plus(TenantRow other) {
        return new TenantRow(Math.min(firstIndex, other.firstIndex), Math.max(lastIndex, other.lastIndex),
                usage.plus(other.usage), Math.min(leastMillis, other.leastMillis),
                Math.max(greatestMillis, other.greatestMillis));
    }

    /** Rows outlive a purge, so one says only whether its events occurred at this time, within a day of it, or further off. */
    TenantRow blurredAround(long appendedMillis) {
        return new TenantRow(firstIndex, lastIndex, usage,
                leastMillis >= appendedMillis
                        ? appendedMillis
                        : leastMillis >= appendedMillis - DAY_MILLIS ? appendedMillis - DAY_MILLIS : Long.MIN_VALUE,
                greatestMillis <= appendedMillis
                        ? appendedMillis
                        : greatestMillis <= appendedMillis + DAY_MILLIS ? appendedMillis + DAY_MILLIS : Long.MAX_VALUE);
    }

    boolean mayHave(Sought sought, long from) {
        return lastIndex >= from && sought.mayLieIn(leastMillis, greatestMillis);
    }

    byte[] encode() {
        return new WireWriter(48).number(firstIndex).number(lastIndex - firstIndex).number(usage.events())
                .number(usage.bytes()).i64(leastMillis).i64(greatestMillis).toBytes();
    }

    static TenantRow decode(byte[] value) {
        WireReader in = new WireReader(value);
        long first = in.number();
        return new TenantRow(first, first + in.number(), new Usage(in.number(), in.number()), in.i64(), in.i64());
    }
}
