package dev.hawser.proof;

import dev.hawser.directory.topology.Genesis;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.trust.MembershipProof;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;

/**
 * The path from a trust root to the members of one tenant's shards. It grows with rotations of the authority and moves
 * of the directory, and with nothing else.
 *
 * @param successions each authority's signature on the next
 * @param seals on the attestation, by a majority of the directory generation that the handovers end at
 */
public record TrustEvidence(Genesis genesis, List<KeyCertificate> successions, List<MembershipProof> membershipProofs,
        Attestation attestation,
        List<Seal> seals) {
    public Hash cluster() {
        return genesis.cluster();
    }

    /** Throws {@link ProofException} unless the attestation holds, and the members it names signed each checkpoint. */
    public void verify(TrustRoot root, List<Checkpoint> checkpoints) {
        Members members = new Members(this, root);
        checkpoints.forEach(members::requireSigned);
    }

    public WireWriter write(WireWriter out) {
        out.bytes(genesis.encode()).list(successions, KeyCertificate::write).list(membershipProofs,
                MembershipProof::write);
        return attestation.write(out).list(seals, Seal::write);
    }

    public static TrustEvidence read(WireReader in) {
        Genesis genesis = Genesis.decode(in.bytes());
        int many = 1 << 16;
        return new TrustEvidence(genesis, in.list(many, KeyCertificate::read), in.list(many, MembershipProof::read),
                Attestation.read(in), in.list(Shards.MAX_MEMBERS, Seal::read));
    }
}
