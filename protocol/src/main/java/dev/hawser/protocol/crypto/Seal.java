package dev.hawser.protocol.crypto;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Arrays;
import java.util.List;

/**
 * A node's signature on one statement. The node signs the Merkle root of all that it has to say in one flush, across
 * shards, and each statement keeps its own path to that root.
 *
 * @param turns bit {@code i} is set if {@code path[i]} is the left sibling
 */
public record Seal(KeyCertificate signer, byte[] signature, int turns, List<Hash> path) {
    public static final int MAX_DEPTH = 24;

    public int node() {
        return signer.node();
    }

    /** The root that this seal's path gives for a statement. */
    public Hash root(Hash statement) {
        return root(statement, (level, left, right) -> branch(left, right));
    }

    /** Gives the parent of two nodes at a level of the tree. */
    interface Branches {
        Hash of(int level, Hash left, Hash right);
    }

    Hash root(Hash statement, Branches branches) {
        Hash hash = statement;
        for (int level = 0; level < path.size(); level++) {
            Hash sibling = path.get(level);
            hash = (turns >>> level & 1) == 1 ? branches.of(level, sibling, hash) : branches.of(level, hash, sibling);
        }
        return hash;
    }

    static Hash branch(Hash left, Hash right) {
        return Sha256.of(right.write(left.write(Domain.BRANCH.begin())));
    }

    /** What the key itself signs. */
    static Hash signedDigest(Hash cluster, KeyCertificate signer, Hash root) {
        return Sha256.of(root.write(cluster.write(Domain.SEAL.begin()).number(signer.node()).number(signer.rank())));
    }

    /** Whether the key that it names signed this root. That shows damage, and says nothing of whose key it is. */
    public boolean signs(Hash cluster, Hash root) {
        return signer.key().verifier().signed(signedDigest(cluster, signer, root), signature);
    }

    /** An equal seal, which shares the other's signer and signature if both are of one flush. */
    public Seal sharing(Seal other) {
        return Arrays.equals(signature, other.signature) && signer.equals(other.signer)
                ? new Seal(other.signer, other.signature, turns, path)
                : this;
    }

    public void write(WireWriter out) {
        signer.write(out);
        out.raw(signature).number(turns).list(path, Hash::write);
    }

    public static Seal read(WireReader in) {
        Seal seal = new Seal(KeyCertificate.read(in), in.raw(SigningKey.SIGNATURE_BYTES), in.smallNumber(),
                MerklePath.read(in));
        WireReader.require(seal.turns >>> seal.path.size() == 0, "turns past the path");
        return seal;
    }
}
