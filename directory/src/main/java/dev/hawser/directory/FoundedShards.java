package dev.hawser.directory;

import dev.hawser.directory.records.DirectoryRecord;
import dev.hawser.directory.topology.Topology;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The shards that have had a leader. One member's word will do, since it can only keep its own shard from beginning again. */
final class FoundedShards {
    /** Replaced, and never changed. */
    private volatile BitSet founded = new BitSet();
    /** Whether the cluster had no tenant before there were such reports. Otherwise a shard may be serving without one. */
    private volatile boolean isRequired;

    void require() {
        isRequired = true;
    }

    /** A restore's bundles found every shard anew. */
    void beginEra() {
        isRequired = true;
        founded = new BitSet();
    }

    boolean awaits(int shard) {
        return isRequired && shard >= 0 && !has(shard);
    }

    boolean has(int shard) {
        return shard >= 0 && founded.get(shard);
    }

    /** What a report adds. */
    IntStream news(Topology topology, DirectoryRecord.Founded report) {
        return report.shards().stream().mapToInt(shard -> shard).filter(shard -> topology.hasShard(shard) && !has(shard)
                && topology.placement(shard).hosts(report.reporter().node()));
    }

    void add(Topology topology, DirectoryRecord.Founded report) {
        BitSet more = (BitSet) founded.clone();
        news(topology, report).forEach(more::set);
        founded = more;
    }

    /** Returns a writer of these as they are now, for a base. */
    Consumer<WireWriter> capture() {
        BitSet now = founded;
        boolean required = isRequired;
        return out -> out.bytes(now.toByteArray()).bool(required);
    }

    void load(WireReader in) {
        founded = BitSet.valueOf(in.bytes());
        isRequired = in.bool();
    }
}
