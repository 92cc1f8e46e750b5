package dev.hawser.protocol.crypto;

import dev.hawser.api.KeyRank;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The authority's word that a key is a node's. It travels with every seal, so no key is ever unknown. */
public record Enrolment(int node, long rank, VerifyingKey key, byte[] signature) {
    public static Enrolment issue(Hash cluster, SigningKey authority, int node, long rank, VerifyingKey key) {
        return new Enrolment(node, rank, key, authority.sign(digest(cluster, node, rank, key)));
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

    public static Enrolment read(WireReader in) {
        Enrolment enrolment = new Enrolment(in.smallNumber(), in.number(), VerifyingKey.read(in),
                in.raw(SigningKey.SIGNATURE_BYTES));
        WireReader.require(enrolment.rank <= KeyRank.of(KeyRank.MAX_EPOCH, KeyRank.MAX_EPOCH), "key rank too large");
        return enrolment;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Enrolment that && node == that.node && rank == that.rank && key.equals(that.key)
                && Arrays.equals(signature, that.signature);
    }

    @Override
    public int hashCode() {
        return key.hashCode();
    }
}
