package dev.hawser.protocol.quorum;

import dev.hawser.api.KeyRank;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operator's signed word that a node's disk is gone. An election then takes the node as present, with an empty disk.
 *
 * @param boot of the one process that is told
 * @param nonce new with each statement, so that the process takes it only once
 */
public record LostDisk(int node, long boot, long nonce, int authority, byte[] signature) {
    private static final VerifyingKey NO_KEY = new VerifyingKey(Hash.ZERO);

    public static LostDisk sign(Hash cluster, int authority, SigningKey key, int node, long boot, long nonce) {
        Hash digest = new LostDisk(node, boot, nonce, authority, new byte[0]).digest(cluster);
        return new LostDisk(node, boot, nonce, authority, key.sign(digest));
    }

    public Hash digest(Hash cluster) {
        return Sha256.of(writeStatement(cluster.write(Domain.LOST_DISK.begin())));
    }

    public void write(WireWriter out) {
        writeStatement(out).raw(signature);
    }

    private WireWriter writeStatement(WireWriter out) {
        return out.number(node).i64(boot).i64(nonce).number(authority);
    }

    public static LostDisk read(WireReader in) {
        return new LostDisk(in.smallNumber(), in.i64(), in.i64(), in.smallNumber(), in.raw(SigningKey.SIGNATURE_BYTES));
    }

    /** Its form in an {@link ElectionCertificate}. Clients of earlier releases decode those, and never check the votes. */
    Vote asBlankVote() {
        return new Vote(Incarnation.SEATLESS,
                new Seal(new KeyCertificate(node, KeyRank.of(authority, 0), NO_KEY, signature), occasion(), 0,
                        List.of()));
    }

    /** Null for a member's own vote. */
    static @Nullable LostDisk ofBlankVote(Vote vote) {
        KeyCertificate signer = vote.seal().signer();
        if (!signer.key().equals(NO_KEY)) {
            return null;
        }
        ByteBuffer occasion = ByteBuffer.wrap(vote.seal().signature());
        LostDisk lost = new LostDisk(signer.node(), occasion.getLong(), occasion.getLong(),
                KeyRank.authority(signer.rank()), signer.signature());
        boolean blank = vote.incarnation().equals(Incarnation.SEATLESS) && KeyRank.epoch(signer.rank()) == 0
                && Arrays.equals(vote.seal().signature(), lost.occasion()) && vote.seal().path().isEmpty();
        return blank ? lost : null;
    }

    private byte[] occasion() {
        return ByteBuffer.allocate(SigningKey.SIGNATURE_BYTES).putLong(boot).putLong(nonce).array();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof LostDisk that && node == that.node && boot == that.boot && nonce == that.nonce
                && authority == that.authority
                && Arrays.equals(signature, that.signature);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(nonce);
    }
}
