package dev.hawser.archive.shard;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Stretch;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/** A range of one shard's log as one object: stretch after stretch, in the forms in which members copy them. */
public final class Volume {
    /** A leader ends a volume with the stretch that takes it past this size, or past its own lower limit. */
    public static final int FULL_BYTES = 16 << 20;
    static final int MAX_BYTES = FULL_BYTES + 2 * SealedBatch.MAX_WEIGHT;

    private final WireWriter out;
    private long weight;

    public Volume(int expectedBytes) {
        out = new WireWriter(expectedBytes);
    }

    public void add(Stretch stretch) {
        switch (stretch) {
            case Run run -> run.write(out.bool(true));
            case SealedBatch batch -> batch.write(out.bool(false));
        }
        weight += stretch.weight();
    }

    /** More than its bytes if its events are small, since each takes memory while the index is made. */
    public long weight() {
        return weight;
    }

    /** Returns its size. Whether the store has it shows when its base is made. */
    public int upload(ShardObjects objects, long attempt) {
        objects.put(objects.name(new ObjectId(attempt, 0)), out.array(), out.size());
        return out.size();
    }

    /** Hashes each entry. */
    static Stretch readStretch(Hash cluster, WireReader in) {
        return in.bool() ? Run.read(cluster, in) : SealedBatch.read(cluster, in);
    }
}
