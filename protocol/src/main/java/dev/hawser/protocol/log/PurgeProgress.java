package dev.hawser.protocol.log;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * How far a shard's {@link PurgeRecord}s reach, as a member had committed them after it was asked.
 *
 * @param gone 0 unless that record is of the archive's present place
 */
public record PurgeProgress(long begun, long gone) {
    public WireWriter write(WireWriter out) {
        return out.number(begun).number(gone);
    }

    public static PurgeProgress read(WireReader in) {
        return new PurgeProgress(in.number(), in.number());
    }
}
