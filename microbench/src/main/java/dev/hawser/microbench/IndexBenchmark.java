package dev.hawser.microbench;

import dev.hawser.protocol.Invariant;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;

/** Random lookups among half a million streams, most of which have left the memtable for index files in the page cache. */
public class IndexBenchmark extends Microbenchmark {
    private static final int BLOCKS = 8192;

    private record Stored(int shard, long index, Id128 streamKey, Id128 eventKey) {}

    private final SplittableRandom random = new SplittableRandom(2);
    private final List<Stored> stored = new ArrayList<>();
    @SuppressWarnings("NullAway.Init")
    private ScratchStore scratch;

    @Setup
    public void fill() throws IOException {
        scratch = new ScratchStore(leader.cluster, 64 << 20);
        for (int block = 1; block <= BLOCKS; block++) {
            List<Entry> entries = leader.nextEntries(16);
            long ticket = scratch.appendAndCommit(leader.seal(entries));
            if (block % 256 == 0) {
                scratch.awaitSync(ticket);
            }
            for (Entry entry : entries) {
                UnsequencedAppend append = ((EventBatch) entry.body()).unsequenced();
                stored.add(new Stored(entry.shard(), entry.index(), append.streamKey(), append.eventKeys().getFirst()));
            }
        }
    }

    /** Every append asks for its stream's newest version. */
    @Benchmark
    public void head() {
        Stored any = any();
        Invariant.check(scratch.store.head(any.shard, any.streamKey).index() == any.index, "the head is found");
    }

    /** Every append asks whether its ids are new. */
    @Benchmark
    public void newEvent() {
        Invariant.check(scratch.store.findEvent(any().shard, Id128.random(random)) == 0, "the id is new");
    }

    /** A retry finds its event. */
    @Benchmark
    public void storedEvent() {
        Stored any = any();
        Invariant.check(scratch.store.findEvent(any.shard, any.eventKey) == any.index, "the event is found");
    }

    /** A read finds its first entry. */
    @Benchmark
    public void version() {
        Stored any = any();
        Invariant.check(scratch.store.findVersion(any.shard, any.streamKey, 1) == any.index, "the version is found");
    }

    private Stored any() {
        return stored.get(random.nextInt(stored.size()));
    }

    @TearDown
    public void close() throws IOException {
        scratch.close();
    }
}
