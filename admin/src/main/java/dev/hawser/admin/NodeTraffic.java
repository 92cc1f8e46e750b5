package dev.hawser.admin;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * What one node has done in the last {@code millis}.
 *
 * @param refused requests that it refused for its own load or state, and not for the caller's mistake
 */
public record NodeTraffic(long millis, Work appends, Work reads, Work syncs, long refused) {
    /** Each time is the upper bound of a bucket of the node's histogram, or {@link #SLOWER} past the last. */
    public record Work(long count, long medianMicros, long p99Micros) {
        public static final long SLOWER = WireReader.MAX_NUMBER;

        WireWriter write(WireWriter out) {
            return out.number(count).number(medianMicros).number(p99Micros);
        }

        static Work read(WireReader in) {
            return new Work(in.number(), in.number(), in.number());
        }
    }

    public double perSecond(long count) {
        return 1000.0 * (double) count / (double) Math.max(1, millis);
    }

    void write(WireWriter out) {
        syncs.write(reads.write(appends.write(out.number(millis)))).number(refused);
    }

    static NodeTraffic read(WireReader in) {
        return new NodeTraffic(in.number(), Work.read(in), Work.read(in), Work.read(in), in.number());
    }
}
