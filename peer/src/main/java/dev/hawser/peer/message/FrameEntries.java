package dev.hawser.peer.message;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.wire.WireReader;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Reads one frame's entries, and stops once they weigh more than any honest frame's, whatever their bytes. */
final class FrameEntries implements Function<WireReader, Entry> {
    private final Hash cluster;
    private final IntFunction<byte[]> blockArrays;
    private long weight;
    private @Nullable Seal lastSeal;

    FrameEntries(Hash cluster, IntFunction<byte[]> blockArrays) {
        this.blockArrays = blockArrays;
        this.cluster = cluster;
    }

    SealedBatch readBatch(WireReader in) {
        SealedBatch batch = SealedBatch.read(in, this);
        lastSeal = lastSeal == null ? batch.seal() : batch.seal().sharing(lastSeal);
        return new SealedBatch(batch.entries(), lastSeal);
    }

    Block readBlock(WireReader in) {
        Block block = Block.read(cluster, in, blockArrays);
        weigh(block.weight());
        return block;
    }

    Run readRun(WireReader in) {
        Run run = Run.read(cluster, in);
        weigh(run.weight());
        return run;
    }

    private void weigh(int more) {
        weight += more;
        WireReader.require(weight <= Frame.MAX_BYTES, "too many entries or events in one frame");
    }

    @Override
    public Entry apply(WireReader in) {
        Entry entry = Entry.read(cluster, in);
        weigh(entry.body().weight());
        return entry;
    }
}
