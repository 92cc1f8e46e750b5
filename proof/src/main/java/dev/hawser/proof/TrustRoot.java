package dev.hawser.proof;

import dev.hawser.directory.Genesis;
import dev.hawser.protocol.crypto.Hash;

/** The one thing that a verifier takes on trust: which cluster it is dealing with. */
public record TrustRoot(Hash cluster) {
    void requirePins(Genesis genesis) {
        ProofException.require(genesis.cluster().equals(cluster),
                "it is from cluster " + genesis.cluster() + ", and the trust root is cluster " + cluster);
    }
}
