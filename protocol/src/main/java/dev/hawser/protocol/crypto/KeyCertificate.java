package dev.hawser.protocol.crypto;

import dev.hawser.api.KeyRank;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The authority's word that a key is a node's. It travels with every seal, so no key is ever unknown. */
public record KeyCertificate(int node, long rank, VerifyingKey key, byte[] signature) {
    public static KeyCertificate issue(Hash cluster, SigningKey authority, int node, long rank, VerifyingKey key) {
        return new KeyCertificate(node, rank, key, authority.sign(digest(cluster, node, rank, key)));
    }

    /**
     * For an authority's succession: whether it names that authority's own key again. Only a restore does so, on the way
     * to its era's authority, whose endorsement is then good for no other way.
     */
    public boolean marksEra(VerifyingKey predecessor) {
        return key.equals(predecessor);
    }

    public Hash digest(Hash cluster) {
        return digest(cluster, node, rank, key);
    }

    private static Hash digest(Hash cluster, int node, long rank, VerifyingKey key) {
        return Sha256.of(key.write(cluster.write(Domain.ENROLMENT.begin()).number(node).number(rank)));
    }

    public void write(WireWriter out) {
        key.write(out.number(node).number(rank)).raw(signature);
    }

    public static KeyCertificate read(WireReader in) {
        KeyCertificate keyCertificate = new KeyCertificate(in.smallNumber(), in.number(), VerifyingKey.read(in),
                in.raw(SigningKey.SIGNATURE_BYTES));
        WireReader.require(keyCertificate.rank <= KeyRank.of(KeyRank.MAX_EPOCH, KeyRank.MAX_EPOCH),
                "key rank too large");
        return keyCertificate;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof KeyCertificate that && node == that.node && rank == that.rank && key.equals(that.key)
                && Arrays.equals(signature, that.signature);
    }

    @Override
    public int hashCode() {
        return key.hashCode();
    }
}
