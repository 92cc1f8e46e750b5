package dev.hawser.protocol.log;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * Advances a shard's {@link Stopwatch}, by no more than a majority has measured since the lapse before it committed.
 *
 * @param after the index of that lapse's entry, or 0. If another has come between them, this one has no effect.
 * @param through an index that has been committed by now
 * @param millis the stopwatch's new reading
 */
public record Lapse(long after, long through, long millis) implements Ruling {
    static final int KIND = 12;

    @Override
    public Id128 tenantId() {
        return TimeMark.OWNER;
    }

    @Override
    public String tenant() {
        return "";
    }

    @Override
    public WireWriter write(WireWriter out) {
        return out.u8(KIND).number(after).number(through).number(millis);
    }

    static Lapse readFields(WireReader in) {
        return new Lapse(in.number(), in.number(), in.number());
    }
}
