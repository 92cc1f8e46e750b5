package dev.hawser.proof;

import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Id128;
import dev.hawser.protocol.log.Run;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.function.LongFunction;

/** Consecutive entries of one shard: the tenant's own in full, and of all others only the header. */
public final class ExportPage {
    /** A page ends with the entry that takes it past this size. */
    private static final int BYTES = 1 << 20;

    private ExportPage() {}

    /**
     * Reads a page from {@code first} to at most {@code last}. It starts with the number of entries in it.
     *
     * @param runs gives the run that holds an index
     */
    public static byte[] encode(LongFunction<Run> runs, Id128 tenantId, long first, long last) {
        WireWriter out = new WireWriter(1 << 16).i64(0);
        long next = first;
        while (next <= last && out.size() < BYTES) {
            for (Entry entry : runs.apply(next).entries()) {
                if (entry.index() == next && next <= last && out.size() < BYTES) {
                    if (entry.body().owner().equals(tenantId)) {
                        entry.write(out.bool(true));
                    } else {
                        entry.header().write(out.bool(false));
                    }
                    next++;
                }
            }
        }
        return ByteBuffer.wrap(out.toBytes()).putLong(0, next - first).array();
    }

    public static long count(byte[] page) {
        return new WireReader(page).i64();
    }
}
