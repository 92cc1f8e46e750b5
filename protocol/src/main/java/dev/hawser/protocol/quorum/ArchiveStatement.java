package dev.hawser.protocol.quorum;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * A member's statement that it has fetched a volume, found it to be its own committed log through {@code end}, made the
 * same base from it, and found every object of that base in the archive.
 *
 * @param generation of the members that sign
 * @param previous the digest of the base that this one follows, or zero
 * @param base the digest that covers the volume's bytes, the index and the streams' heads
 */
public record ArchiveStatement(int shard, int generation, Hash previous, LogPosition end, Hash base) {
    public Hash digest(Hash cluster) {
        return Sha256.of(write(cluster.write(Domain.ARCHIVED.begin())));
    }

    public WireWriter write(WireWriter out) {
        return base.write(end.write(previous.write(Shards.write(shard, out).number(generation))));
    }

    public static ArchiveStatement read(WireReader in) {
        return new ArchiveStatement(Shards.read(in), in.smallNumber(), Hash.read(in), LogPosition.read(in),
                Hash.read(in));
    }
}
