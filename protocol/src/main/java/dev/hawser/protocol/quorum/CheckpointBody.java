package dev.hawser.protocol.quorum;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/** The statement that a position is committed, and that a generation of members has taken over the shard. */
public record CheckpointBody(int shard, LogPosition position, int generation) {
    public Hash digest(Hash cluster) {
        return Sha256.of(write(cluster.write(Domain.CHECKPOINT.begin())));
    }

    public WireWriter write(WireWriter out) {
        return position.write(Shards.write(shard, out)).number(generation);
    }

    public static CheckpointBody read(WireReader in) {
        return new CheckpointBody(Shards.read(in), LogPosition.read(in), in.smallNumber());
    }
}
