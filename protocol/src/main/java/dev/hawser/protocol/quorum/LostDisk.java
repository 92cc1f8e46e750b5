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
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An operator's signed word that a node's disk is gone. A quorum then takes the node as present, with an empty disk. */
public record LostDisk(int node, int authority, byte[] signature) {
    private static final VerifyingKey NO_KEY = new VerifyingKey(Hash.ZERO);
    private static final byte[] NO_SIGNATURE = new byte[SigningKey.SIGNATURE_BYTES];

    public static LostDisk sign(Hash cluster, int authority, SigningKey key, int node) {
        return new LostDisk(node, authority, key.sign(new LostDisk(node, authority, NO_SIGNATURE).digest(cluster)));
    }

    public Hash digest(Hash cluster) {
        return Sha256.of(cluster.write(Domain.LOST_DISK.begin()).number(node).number(authority));
    }

    public void write(WireWriter out) {
        out.number(node).number(authority).raw(signature);
    }

    public static LostDisk read(WireReader in) {
        return new LostDisk(in.smallNumber(), in.smallNumber(), in.raw(SigningKey.SIGNATURE_BYTES));
    }

    /** Its form in an {@link ElectionCertificate}. Clients of earlier releases decode those, and never check the votes. */
    Vote asBlankVote() {
        return new Vote(Incarnation.SEATLESS,
                new Seal(new KeyCertificate(node, KeyRank.of(authority, 0), NO_KEY, signature), NO_SIGNATURE, 0,
                        List.of()));
    }

    /** Null for a member's own vote. */
    static @Nullable LostDisk ofBlankVote(Vote vote) {
        KeyCertificate signer = vote.seal().signer();
        boolean blank = vote.incarnation().equals(Incarnation.SEATLESS) && signer.key().equals(NO_KEY)
                && KeyRank.epoch(signer.rank()) == 0 && Arrays.equals(vote.seal().signature(), NO_SIGNATURE)
                && vote.seal().path().isEmpty();
        return blank ? new LostDisk(signer.node(), KeyRank.authority(signer.rank()), signer.signature()) : null;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof LostDisk that && node == that.node && authority == that.authority
                && Arrays.equals(signature, that.signature);
    }

    @Override
    public int hashCode() {
        return node;
    }
}
