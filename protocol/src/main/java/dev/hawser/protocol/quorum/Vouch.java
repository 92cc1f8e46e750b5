package dev.hawser.protocol.quorum;

import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * An operator's signed word about one boot of one node.
 *
 * @param incarnationId new with each statement, for the node's replicas that no longer speak under the boot's own
 * @param acceptLoss false: the disk was not restored. Only earlier releases say true, where a {@link RecoveryRecord} is now used.
 */
public record Vouch(int node, long boot, long incarnationId, boolean acceptLoss, int authority, byte[] signature) {
    public static Vouch sign(Hash cluster, int authority, SigningKey key, int node, long boot, long incarnationId,
            boolean acceptLoss) {
        Hash digest = new Vouch(node, boot, incarnationId, acceptLoss, authority, new byte[0]).digest(cluster);
        return new Vouch(node, boot, incarnationId, acceptLoss, authority, key.sign(digest));
    }

    public Hash digest(Hash cluster) {
        return Sha256.of(writeStatement(cluster.write(Domain.VOUCH.begin())));
    }

    public void write(WireWriter out) {
        writeStatement(out).raw(signature);
    }

    private WireWriter writeStatement(WireWriter out) {
        return out.number(node).i64(boot).i64(incarnationId).bool(acceptLoss).number(authority);
    }

    public static Vouch read(WireReader in) {
        return new Vouch(in.smallNumber(), in.i64(), in.i64(), in.bool(), in.smallNumber(),
                in.raw(SigningKey.SIGNATURE_BYTES));
    }
}
