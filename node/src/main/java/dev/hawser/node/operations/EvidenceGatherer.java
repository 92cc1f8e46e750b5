package dev.hawser.node.operations;

import dev.hawser.admin.ProofCalls;
import dev.hawser.api.ErrorCode;
import dev.hawser.client.HawserException;
import dev.hawser.client.Passes;
import dev.hawser.directory.Build;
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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Collects a tenant's {@link TrustEvidence}: the directory members' seals, and the proof of who those members are. */
final class EvidenceGatherer {
    /** Asks one member of the directory for its seal. */
    private interface Ask extends IntFunction<CompletableFuture<Seal>> {
    }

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
        requireHolds(() -> evidence.verify(TrustRoot.of(directory.cluster()), List.of()));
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

    private List<Seal> seals(ProofCalls caller, List<Integer> voters, List<CheckpointBody> bodies, Hash statement) {
        Ask asNode = ask(caller, "", bodies, statement);
        List<Seal> seals = directory.level() >= Build.SECOND_LEVEL
                ? fromAll(voters, asNode)
                : amongOlderMembers(voters, asNode,
                        ask(caller, Passes.relayed(caller.client().key()), bodies, statement));
        if (seals.size() < Shards.majority(voters.size())) {
            throw ProofOperations.refusal(ErrorCode.UNAVAILABLE,
                    "only " + seals.size() + " of the directory's members " + voters + " answered");
        }
        return seals;
    }

    private Ask ask(ProofCalls caller, String key, List<CheckpointBody> bodies, Hash statement) {
        ProofCalls brief = new ProofCalls(caller.client().withKey(key).withTimeout(Duration.ofSeconds(3)),
                caller.tenant());
        return voter -> brief.attest(voter, bodies).thenApply(seal -> {
            ProofException.require(seal.node() == voter && proofs.verifies(seal, statement) && !proofs.isRetired(seal),
                    "its seal does not hold");
            return seal;
        });
    }

    /**
     * A member of the first level's release attests only to a caller's pass, and could use that pass at this node. So it is
     * shown one only if no majority has attested without.
     */
    private static List<Seal> amongOlderMembers(List<Integer> voters, Ask asNode, Ask withPass) {
        List<Optional<Seal>> first = fromAll(voters, voter -> ifOlder(asNode.apply(voter).thenApply(Optional::of),
                () -> CompletableFuture.completedFuture(Optional.empty())));
        List<Seal> seals = first.stream().flatMap(Optional::stream).toList();
        return seals.size() >= Shards.majority(voters.size())
                ? seals
                : fromAll(voters, voter -> ifOlder(asNode.apply(voter), () -> withPass.apply(voter)));
    }

    private static <T> CompletableFuture<T> ifOlder(CompletableFuture<T> asked, Supplier<CompletableFuture<T>> then) {
        return asked.exceptionallyCompose(failure -> failure.getCause() instanceof HawserException refusal
                && refusal.code() == ErrorCode.UNAUTHENTICATED ? then.get() : CompletableFuture.failedFuture(failure));
    }

    private static <T> List<T> fromAll(List<Integer> voters, IntFunction<CompletableFuture<T>> ask) {
        return List.copyOf(ProofCalls.fromAll(voters, ask).join().given().values());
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
