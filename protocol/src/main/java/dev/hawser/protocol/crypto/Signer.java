package dev.hawser.protocol.crypto;

import java.util.List;
import java.util.stream.IntStream;

/** A node's key in use, with its key certificate. */
public record Signer(Hash cluster, KeyCertificate keyCertificate, SigningKey key) {
    public Seal seal(Hash statement) {
        return seal(List.of(statement)).get(0);
    }

    /** Seals any number of statements with one signature. */
    public List<Seal> seal(List<Hash> statements) {
        long[] leaves = new long[statements.size() * MerkleTree.WORDS];
        for (int leaf = 0; leaf < statements.size(); leaf++) {
            statements.get(leaf).copyTo(leaves, leaf * MerkleTree.WORDS);
        }
        MerkleTree tree = new MerkleTree(leaves);
        Seal onRoot = new Seal(keyCertificate, key.sign(Seal.signedDigest(cluster, keyCertificate, tree.root())), 0,
                List.of());
        return IntStream.range(0, statements.size()).mapToObj(leaf -> tree.seal(leaf, onRoot)).toList();
    }
}
