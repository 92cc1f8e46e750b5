package dev.hawser.client;

import dev.hawser.api.Retirements;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.protocol.trust.RoutesProof;

/** The client's check of a proof of routes, for a node that must find out whether it has been removed. Not for applications. */
public final class ProvenRetirements {
    private ProvenRetirements() {}

    /** What is known, with what the proof adds. Throws {@link ProofException} if it does not hold. */
    public static Retirements advance(Hash cluster, byte[] genesis, Retirements known, RoutesProof proof) {
        return ProvenRoutes.founding(cluster, genesis, known).advance(proof).known;
    }
}
