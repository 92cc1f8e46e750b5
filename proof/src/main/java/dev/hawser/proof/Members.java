package dev.hawser.proof;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.trust.MembershipProof;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.protocol.trust.TrustChain;
import java.util.List;

/**
 * The members of a tenant's shards, as verified {@link TrustEvidence} give them. Each check throws {@link
 * ProofException}.
 */
final class Members {
    private final TrustEvidence evidence;
    private final TrustChain chain;
    private final Signers signers;

    Members(TrustEvidence evidence, TrustRoot root) {
        this.evidence = evidence;
        root.requirePins(evidence.genesis());
        chain = new TrustChain(evidence.cluster(), evidence.genesis().authority().key(), evidence.successions(),
                root.retirements().authorityKeys(), VerifyingKey::verifier);
        signers = new Signers(root.retirements());
        signers.requireAuthorities(chain.authorities());
        TrustChain.Generation directory = directoryMembers();
        String what = "the directory's statement about the tenant";
        chain.requireMajority(directory.voters(), evidence.seals(), evidence.attestation().digest(evidence.cluster()),
                what);
        signers.requireDirectory(directory, evidence.seals(), what);
    }

    private TrustChain.Generation directoryMembers() {
        TrustChain.Generation current = new TrustChain.Generation(0, evidence.genesis().voters(Shards.DIRECTORY));
        for (MembershipProof membershipProof : evidence.membershipProofs()) {
            TrustChain.Generation next = chain.follow(current, membershipProof);
            if (!signers.rootNames(next.number(), next.voters())) {
                signers.requireDirectory(current, membershipProof.checkpoint().seals(),
                        "the handover to directory generation " + next.number());
            }
            current = next;
        }
        return current;
    }

    void requireSigned(Checkpoint checkpoint) {
        CheckpointBody body = checkpoint.body();
        String what = "the checkpoint on shard " + body.shard() + ", entry " + body.position().index();
        Attestation.Seats seats = seats(body, what);
        chain.requireMajority(seats.voters(), checkpoint.seals(), body.digest(evidence.cluster()), what);
        signers.requireShard(seats.voters(), evidence.attestation().orderedAt(seats), checkpoint.seals(), what);
    }

    /** Requires that a majority of the checkpoint's generation answered the challenge, and none from past it. */
    void requireEnds(CheckpointBody body, String challenge, List<End> ends) {
        String what = "the end of shard " + body.shard();
        ends.forEach(end -> requireEnd(body, challenge, end));
        List<Integer> voters = seats(body, what).voters();
        List<Seal> seals = ends.stream().map(End::seal).toList();
        long signed = seals.stream().map(Seal::node).distinct().count();
        ProofException.require(signed >= Shards.majority(voters.size()),
                what + " is signed by only " + signed + " of its members " + voters);
        signers.requireMajority(voters, seals, what);
    }

    void requireEnd(CheckpointBody body, String challenge, End end) {
        String what = "the end of shard " + body.shard();
        int node = end.seal().node();
        ProofException.require(seats(body, what).voters().contains(node),
                what + " is signed by node " + node + ", which is not a member");
        chain.requireMajority(List.of(node), List.of(end.seal()), End.statement(evidence.cluster(),
                evidence.attestation().id(), challenge, body.shard(), end.position(), end.timeMillis()), what);
        if (end.position().index() > body.position().index()) {
            throw ProofException.at(body.shard(), body.position().index() + 1,
                    "missing: the export ends early, and node " + node + " held entry " + end.position().index());
        }
    }

    private Attestation.Seats seats(CheckpointBody body, String what) {
        return evidence.attestation().seats().stream()
                .filter(seats -> seats.shard() == body.shard() && seats.generation() == body.generation())
                .findFirst().orElseThrow(() -> new ProofException(what + " is by members that nobody attested"));
    }
}
