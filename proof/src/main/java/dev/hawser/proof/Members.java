package dev.hawser.proof;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.Claim;
import dev.hawser.protocol.trust.Handover;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.protocol.trust.TrustChain;
import java.util.List;

/** The members of a tenant's shards, as verified {@link Grounds} give them. Each check throws {@link ProofException}. */
final class Members {
    private final Grounds grounds;
    private final TrustChain chain;
    private final Signers signers;

    Members(Grounds grounds, TrustRoot root) {
        this.grounds = grounds;
        root.requirePins(grounds.genesis());
        chain = new TrustChain(grounds.cluster(), grounds.genesis().authority().key(), grounds.successions(),
                VerifyingKey::verifier);
        signers = new Signers(root.retirements());
        signers.requireAuthorities(chain.authorities());
        TrustChain.Generation directory = directoryMembers();
        String what = "the directory's statement about the tenant";
        chain.requireMajority(directory.voters(), grounds.seals(), grounds.attestation().digest(grounds.cluster()),
                what);
        signers.requireDirectory(directory, grounds.seals(), what);
    }

    private TrustChain.Generation directoryMembers() {
        TrustChain.Generation current = new TrustChain.Generation(0, grounds.genesis().voters(Shards.DIRECTORY));
        for (Handover handover : grounds.handovers()) {
            TrustChain.Generation next = chain.follow(current, handover);
            if (!signers.rootNames(next.number(), next.voters())) {
                signers.requireDirectory(current, handover.checkpoint().seals(),
                        "the handover to directory generation " + next.number());
            }
            current = next;
        }
        return current;
    }

    void requireSigned(Checkpoint checkpoint) {
        Claim claim = checkpoint.claim();
        String what = "the checkpoint on shard " + claim.shard() + ", entry " + claim.position().index();
        List<Integer> voters = voters(claim, what);
        chain.requireMajority(voters, checkpoint.seals(), claim.digest(grounds.cluster()), what);
        signers.requireMajority(voters, checkpoint.seals(), what);
    }

    /** Requires that a majority of the claim's generation answered the challenge, and none from past the claim. */
    void requireEnds(Claim claim, String challenge, List<End> ends) {
        String what = "the end of shard " + claim.shard();
        ends.forEach(end -> requireEnd(claim, challenge, end));
        List<Integer> voters = voters(claim, what);
        List<Seal> seals = ends.stream().map(End::seal).toList();
        long signed = seals.stream().map(Seal::node).distinct().count();
        ProofException.require(signed >= Shards.majority(voters.size()),
                what + " is signed by only " + signed + " of its members " + voters);
        signers.requireMajority(voters, seals, what);
    }

    void requireEnd(Claim claim, String challenge, End end) {
        String what = "the end of shard " + claim.shard();
        int node = end.seal().node();
        ProofException.require(voters(claim, what).contains(node),
                what + " is signed by node " + node + ", which is not a member");
        chain.requireMajority(List.of(node), List.of(end.seal()), End.statement(grounds.cluster(),
                grounds.attestation().id(), challenge, claim.shard(), end.position(), end.timeMillis()), what);
        if (end.position().index() > claim.position().index()) {
            throw ProofException.at(claim.shard(), claim.position().index() + 1,
                    "missing: the export ends early, and node " + node + " held entry " + end.position().index());
        }
    }

    private List<Integer> voters(Claim claim, String what) {
        return grounds.attestation().seats().stream()
                .filter(seats -> seats.shard() == claim.shard() && seats.generation() == claim.generation())
                .findFirst().orElseThrow(() -> new ProofException(what + " is by members that nobody attested"))
                .voters();
    }
}
