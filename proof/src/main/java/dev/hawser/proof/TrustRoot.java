package dev.hawser.proof;

import dev.hawser.api.Retirements;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.protocol.trust.ProofException;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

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

    /**
     * For checking a proof while it is put together. It takes the evidence's word for the authority of a restore, as a drill must, so it
     * is no root for a verifier.
     */
    static TrustRoot ofIssuer(Hash cluster, TrustEvidence own) {
        return of(cluster, new Retirements(0, 0, Map.of(), IntStream.range(0, own.successions().size()).boxed()
                .collect(Collectors.toMap(at -> at + 1, at -> own.successions().get(at).key().bits().toString())),
                Map.of(), 0));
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
