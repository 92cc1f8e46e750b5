package dev.hawser.proof;

import dev.hawser.api.Retirements;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.protocol.trust.ProofException;

/** What a verifier takes on trust: which cluster it is dealing with, and which of its keys are retired. */
public sealed interface TrustRoot {
    /** Throws {@link ProofException} if the genesis is another cluster's. */
    void requirePins(Genesis genesis);

    default Retirements retirements() {
        return Retirements.NONE;
    }

    static TrustRoot of(Hash cluster) {
        return of(cluster, Retirements.NONE);
    }

    static TrustRoot of(Hash cluster, Retirements retirements) {
        return new ClusterId(cluster, retirements);
    }

    /** The hash of the genesis. */
    record ClusterId(Hash cluster, Retirements retirements) implements TrustRoot {
        @Override
        public void requirePins(Genesis genesis) {
            ProofException.require(genesis.cluster().equals(cluster),
                    "it is from cluster " + genesis.cluster() + ", and the trust root is cluster " + cluster);
        }
    }

    /** The key of authority 0. All that it signs names the cluster's id, so no other genesis gets a valid seal. */
    record FirstAuthority(VerifyingKey key) implements TrustRoot {
        @Override
        public void requirePins(Genesis genesis) {
            ProofException.require(genesis.authority().key().equals(key),
                    "it is from cluster " + genesis.cluster() + ", which the trusted authority did not found");
        }
    }
}
