package dev.hawser.client;

import dev.hawser.api.Retirements;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.trust.HeadCertificate;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.protocol.trust.RoutesProof;

/** The client's check of a proof of routes, for a node that must find out whether it has been removed. Not for applications. */
public final class ProvenRetirements {
    private ProvenRetirements() {}

    /**
     * What is known, with what the proof adds. Throws {@link ProofException} if it does not hold.
     *
     * @param settled the directory's earlier generations have handed over, so nothing that they sign is news
     */
    public static Retirements advance(Hash cluster, byte[] genesis, Retirements known, int settled, RoutesProof proof) {
        HeadCertificate certificate = proof.certificate();
        ProofException.require(certificate != null && certificate.generation() >= settled,
                "it is not signed by the directory's present members");
        return ProvenRoutes.founding(cluster, genesis, known).advance(new RoutesProof(null, proof.successions(),
                proof.handovers().stream().filter(each -> each.checkpoint().claim().generation() >= settled).toList(),
                certificate, proof.map())).known;
    }
}
