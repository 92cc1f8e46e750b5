package dev.hawser.protocol.ids;

import dev.hawser.api.Anchor;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/** A place in a shard's log. Through the chain, its hash stands for the whole log up to there. */
public record LogPosition(long term, long index, Hash hash) {
    /** The place before a shard's first entry. It differs for each cluster and shard. */
    public static LogPosition origin(Hash cluster, int shard) {
        return new LogPosition(0, 0, Sha256.of(Shards.write(shard, cluster.write(Domain.ORIGIN.begin()))));
    }

    /** Raft's order of logs: by last term, then by length. */
    public boolean isAtLeast(LogPosition other) {
        return term != other.term ? term > other.term : index >= other.index;
    }

    /** The short form that a feed's cursor keeps. */
    public Anchor anchor() {
        int fingerprint = (int) (hash.a() >>> Integer.SIZE);
        return new Anchor(index, fingerprint == Anchor.UNKNOWN ? 1 : fingerprint);
    }

    public WireWriter write(WireWriter out) {
        return hash.write(out.number(term).number(index));
    }

    public static LogPosition read(WireReader in) {
        return new LogPosition(in.number(), in.number(), Hash.read(in));
    }
}
