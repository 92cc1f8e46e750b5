package dev.hawser.microbench;

import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.Entry;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;

/** Hashing and encoding, for each entry. */
public class BlockBenchmark extends Microbenchmark {
    private final byte[] payload = leader.payload(FakeLeader.EVENT_BYTES);
    private final List<Entry> entries = leader.nextEntries(FakeLeader.EVENT_BYTES);
    private final byte[] encoded;

    public BlockBenchmark() {
        WireWriter out = new WireWriter();
        Block.of(leader.cluster, entries).write(out);
        encoded = out.toBytes();
    }

    /** The leader hashes an append and chains it. */
    @Benchmark
    public Entry hash() {
        return leader.nextEntry(payload);
    }

    /** The leader encodes a flush's entries, and computes their Merkle root. */
    @Benchmark
    @OperationsPerInvocation(FakeLeader.BLOCK_ENTRIES)
    public Block build() {
        return Block.of(leader.cluster, entries);
    }

    /** A follower checks the encoding, and computes every hash again. */
    @Benchmark
    @OperationsPerInvocation(FakeLeader.BLOCK_ENTRIES)
    public Block scan() {
        return Block.read(leader.cluster, new WireReader(encoded));
    }
}
