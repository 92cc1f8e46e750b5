package dev.hawser.protocol.log;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * Says that a shard had committed an index by a time, on the clocks of a majority. Events age from their first mark, so no
 * single clock can make them expire.
 */
public record TimeMark(long through, long timeMillis) implements Ruling {
    /** To every tenant, a mark is a neighbour's entry. */
    public static final Id128 OWNER = new Id128(0, 1);

    static final int KIND = 10;

    @Override
    public Id128 tenantId() {
        return OWNER;
    }

    @Override
    public String tenant() {
        return "";
    }

    @Override
    public WireWriter write(WireWriter out) {
        return out.u8(KIND).number(through).number(timeMillis);
    }

    static TimeMark readFields(WireReader in) {
        return new TimeMark(in.number(), in.number());
    }
}
