package dev.hawser.node.operations;

import dev.hawser.admin.ProofCalls;
import dev.hawser.api.ErrorCode;
import dev.hawser.directory.Directory;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.directory.topology.Placement;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.proof.Attestation;
import dev.hawser.proof.TrustEvidence;
import dev.hawser.proof.TrustRoot;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.trust.MembershipProof;
import dev.hawser.protocol.trust.ProofException;
import java.time.Duration;
import java.util.List;

/** Collects a tenant's {@link TrustEvidence}: the directory members' seals, and the proof of who those members are. */
final class EvidenceGatherer {
    private final Directory directory;
    private final Proofs proofs;

    EvidenceGatherer(Directory directory) {
        this.directory = directory;
        proofs = new Proofs(directory);
    }

    Attestation attestation(Tenant tenant, List<CheckpointBody> bodies) {
        Attestation attestation = Attestation.of(directory, tenant, bodies);
        if (attestation == null) {
            throw ProofOperations.refusal(ErrorCode.BEHIND, "this node has not yet heard of that move");
        }
        for (CheckpointBody body : bodies) {
            // Its members still have their keys, and with this statement could sign for the shard again.
            if (body.generation() < directory.settledGeneration(body.shard())) {
                throw ProofOperations.refusal(ErrorCode.UNAVAILABLE, "shard " + body.shard() + " has moved meanwhile");
            }
        }
        return attestation;
    }

    TrustEvidence gather(ProofCalls caller, Tenant tenant, List<CheckpointBody> bodies) {
        Attestation attestation = attestation(tenant, bodies);
        Placement placement = directory.topology().placement(Shards.DIRECTORY);
        List<Seal> seals = seals(caller, placement.current(), bodies, attestation.digest(directory.cluster()));
        TrustEvidence evidence = new TrustEvidence(directory.genesis(), directory.successions(),
                membershipProofs(placement.settled()),
                attestation, seals);
        requireHolds(() -> evidence.verify(TrustRoot.ofIssuer(directory.cluster(), evidence), List.of()));
        return evidence;
    }

    /** A proof can fail here only if its signers use an authority that this node has yet to hear of, or lie. */
    static void requireHolds(Runnable verification) {
        try {
            verification.run();
        } catch (ProofException e) {
            throw ProofOperations.refusal(ErrorCode.BEHIND, "the proof does not hold here: " + e.getMessage());
        }
    }

    /** It asks in this node's own name. A member that saw the caller's pass could use it here. */
    private List<Seal> seals(ProofCalls caller, List<Integer> voters, List<CheckpointBody> bodies, Hash statement) {
        ProofCalls asNode = new ProofCalls(caller.client().withKey("").withTimeout(Duration.ofSeconds(3)),
                caller.tenant());
        List<Seal> seals = List
                .copyOf(ProofCalls.fromAll(voters, voter -> asNode.attest(voter, bodies).thenApply(seal -> {
                    ProofException.require(
                            seal.node() == voter && proofs.verifies(seal, statement) && !proofs.isRetired(seal),
                            "its seal does not hold");
                    return seal;
                })).join().given().values());
        if (seals.size() < Shards.majority(voters.size())) {
            throw ProofOperations.refusal(ErrorCode.UNAVAILABLE,
                    "only " + seals.size() + " of the directory's members " + voters + " answered");
        }
        return seals;
    }

    private List<MembershipProof> membershipProofs(int generation) {
        List<MembershipProof> found = directory.handoversTo(generation);
        if (found == null) {
            throw ProofOperations.refusal(ErrorCode.UNAVAILABLE, "this node's copy of the directory does not show"
                    + " the handover to generation " + generation + "; ask another node");
        }
        return found;
    }
}
