package dev.hawser.microbench;

import dev.hawser.microbench.FakeLeader.SealedBlock;
import java.io.IOException;
import java.util.List;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** Storing, for each entry. A log takes an entry only once, so each iteration gives the same blocks to a new store. */
@BenchmarkMode(Mode.SingleShotTime)
@Warmup(iterations = 20)
@Measurement(iterations = 20)
@OperationsPerInvocation(StoreBenchmark.BLOCKS * FakeLeader.BLOCK_ENTRIES)
public class StoreBenchmark extends Microbenchmark {
    static final int BLOCKS = 512;

    private final List<SealedBlock> blocks = leader.nextBlocks(BLOCKS);
    @SuppressWarnings("NullAway.Init")
    private ScratchStore scratch;

    @Setup(Level.Iteration)
    public void open() throws IOException {
        scratch = new ScratchStore(leader.cluster, 512 << 20);
    }

    /** Only the calling thread's part, which is what a node's loop pays. */
    @Benchmark
    public long appendAndCommit() {
        long ticket = 0;
        for (SealedBlock block : blocks) {
            ticket = scratch.appendAndCommit(block);
        }
        return ticket;
    }

    /** Until the writer has indexed and synced it all, so this depends on the temporary folder's disk. */
    @Benchmark
    public void appendCommitAndSync() {
        scratch.awaitSync(appendAndCommit());
    }

    @TearDown(Level.Iteration)
    public void close() throws IOException {
        scratch.close();
    }
}
