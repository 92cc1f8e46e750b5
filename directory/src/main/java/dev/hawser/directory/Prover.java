package dev.hawser.directory;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.trust.HeadCertificate;
import dev.hawser.protocol.trust.MembershipProof;
import dev.hawser.protocol.trust.RoutesProof;
import dev.hawser.protocol.trust.TenantProof;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Answers the questions by which a client learns whom to trust. Thread-safe. */
public final class Prover {
    /** Every client asks for one of these, so each is encoded once for each certificate. */
    private record Encoded(Heads.@Nullable Certified of, Reply whole, Reply withMap, Reply headOnly) {}

    private final Directory directory;
    private final DirectoryStateMachine stateMachine;
    private volatile @Nullable Encoded proofs;

    Prover(Directory directory, DirectoryStateMachine stateMachine) {
        this.directory = directory;
        this.stateMachine = stateMachine;
    }

    /** See {@link Request.ProveRoutes}. */
    public Reply routes(long knownMap) {
        Heads.Certified certified = stateMachine.heads.certified();
        Encoded known = proofs;
        if (known == null || !Objects.equals(known.of, certified)) {
            // A handover that is missing may yet be fetched.
            boolean lasts = directory.missingHandover() == 0;
            known = prove(certified);
            proofs = lasts ? known : null;
        }
        return knownMap == Request.ProveRoutes.NOTHING
                ? known.whole
                : knownMap < mapVersion(certified) ? known.withMap : known.headOnly;
    }

    private Encoded prove(Heads.@Nullable Certified certified) {
        HeadCertificate certificate = certified == null ? null : certified.certificate();
        byte[] map = certified == null ? null : certified.map().bytes();
        List<KeyCertificate> successions = directory.successions();
        // A chain with a gap fails at the client, which then asks another node.
        List<MembershipProof> membershipProofs = Objects.requireNonNullElse(
                directory.handoversTo(certificate == null ? 0 : certificate.generation()), List.of());
        BiFunction<byte @Nullable [], byte @Nullable [], Reply> with = (genesis, sentMap) -> new Reply.RoutesProof(
                new RoutesProof(genesis, successions, membershipProofs, certificate, sentMap).encode());
        return new Encoded(certified, with.apply(directory.genesis().encode(), map), with.apply(null, map),
                with.apply(null, null));
    }

    /** See {@link Request.Confirm}. The caller must know that this copy of the directory is current. */
    public Reply.Confirmation confirm(long knownMap) {
        return stateMachine.retirements.since(knownMap, mapVersion(stateMachine.heads.certified()));
    }

    /** See {@link Request.Locate}. */
    public Reply.Located locate(Tenant tenant, int provenTenants) {
        TenantProof proof = stateMachine.accounts.tree.prove(tenant, provenTenants);
        return proof == null ? new Reply.Located(tenant.shards()) : new Reply.Located(tenant.shards(), proof.encode());
    }

    private static long mapVersion(Heads.@Nullable Certified certified) {
        return certified == null ? 0 : certified.map().version;
    }
}
