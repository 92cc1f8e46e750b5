package dev.hawser.peer.gate;

import dev.hawser.api.KeyRank;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.SealChecker;
import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.LostDisk;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.protocol.quorum.Vote;
import dev.hawser.protocol.quorum.Vouch;
import dev.hawser.protocol.trust.Membership;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks that a majority signed something. Thread-safe. Each method returns null if the proof holds. */
public final class Proofs {
    private final Membership membership;
    private final SealChecker seals;
    /** Statements that held. All the shards that one process won repeat the same one. */
    private final Set<LostDisk> checkedLosses = ConcurrentHashMap.newKeySet();

    public Proofs(Membership membership) {
        this(membership, SealChecker.FEW_SIGNATURES);
    }

    public Proofs(Membership membership, int rememberedSignatures) {
        this.membership = membership;
        this.seals = new SealChecker(membership.cluster(), membership::authority, rememberedSignatures);
    }

    public boolean verifies(Seal seal, Hash statement) {
        return seals.verifies(seal, statement);
    }

    @Nullable
    Rejection check(Seal seal, Hash statement) {
        // Asked first, since the authority could become known between a failed check and this one.
        if (membership.authority(KeyRank.authority(seal.signer().rank())) == null) {
            return Rejection.UNKNOWN_AUTHORITY;
        }
        return verifies(seal, statement) ? null : Rejection.BAD_SIGNATURE;
    }

    long signaturesChecked() {
        return seals.signaturesChecked();
    }

    public boolean isRetired(Seal seal) {
        return membership.isRetired(seal.node(), seal.signer().rank());
    }

    /** A term outlives the keys and members that elected it, so their retirement is judged against the shard's log. */
    public @Nullable Rejection check(ElectionCertificate proof) {
        Ballot ballot = proof.ballot();
        RecoveryRecord history = ballot.history();
        if (proof.votes().isEmpty() && !history.equals(RecoveryRecord.NONE) && ballot.equals(history.firstBallot())) {
            return check(history);
        }
        List<Seal> signers = proof.votes().stream().map(Vote::seal).toList();
        Rejection shortfall = checkMajority(ballot.shard(), ballot.electorate().generation(), signers);
        if (shortfall == null) {
            shortfall = checkMajority(ballot.shard(), ballot.electorate().next(), signers);
        }
        if (shortfall != null) {
            return shortfall;
        }
        for (Vote vote : proof.votes()) {
            Rejection rejection = check(vote.seal(), ballot.digest(membership.cluster(), vote.incarnation()));
            if (rejection != null) {
                return rejection;
            }
        }
        return proof.lost().stream().map(this::check).filter(Objects::nonNull).findFirst().orElse(null);
    }

    /** It outlives the authority that signed it. */
    public @Nullable Rejection check(LostDisk lost) {
        Rejection rejection = checkedLosses.contains(lost)
                ? null
                : checkAuthority(lost.authority(), lost.digest(membership.cluster()), lost.signature());
        if (rejection == null) {
            checkedLosses.add(lost);
        }
        return rejection;
    }

    /** A checkpoint is made on demand, so it must come from the members and keys in force now. */
    public @Nullable Rejection check(Checkpoint checkpoint) {
        CheckpointBody body = checkpoint.body();
        return checkCurrent(body.shard(), body.generation(), checkpoint.seals(), body.digest(membership.cluster()));
    }

    /** A certificate outlives its signers too. The log that it is committed in says whether they were in force. */
    public @Nullable Rejection check(ArchiveCertificate certificate) {
        ArchiveStatement statement = certificate.statement();
        Hash digest = statement.digest(membership.cluster());
        Rejection rejection = checkMajority(statement.shard(), statement.generation(), certificate.seals());
        for (int i = 0; rejection == null && i < certificate.seals().size(); i++) {
            rejection = check(certificate.seals().get(i), digest);
        }
        return rejection;
    }

    /** For a certificate that is to be believed without any log. */
    public @Nullable Rejection checkCurrent(ArchiveCertificate certificate) {
        ArchiveStatement statement = certificate.statement();
        return checkCurrent(statement.shard(), statement.generation(), certificate.seals(),
                statement.digest(membership.cluster()));
    }

    /** Checks that a majority of a generation in force sealed the statement, with keys in force. */
    public @Nullable Rejection checkCurrent(int shard, int generation, List<Seal> signers, Hash statement) {
        Rejection shortfall = checkMajority(shard, generation, signers);
        if (shortfall != null) {
            return shortfall;
        }
        if (generation < membership.settledGeneration(shard)) {
            return Rejection.NOT_MEMBER;
        }
        for (Seal seal : signers) {
            Rejection rejection = isRetired(seal) ? Rejection.RETIRED_KEY : check(seal, statement);
            if (rejection != null) {
                return rejection;
            }
        }
        return null;
    }

    public @Nullable Rejection check(Vouch vouch) {
        return vouch.authority() < membership.authorityFloor()
                ? Rejection.RETIRED_KEY
                : checkAuthority(vouch.authority(), vouch.digest(membership.cluster()), vouch.signature());
    }

    /** A history outlives the authority that began it. */
    public @Nullable Rejection check(RecoveryRecord history) {
        return checkAuthority(history.authority(), history.digest(membership.cluster()), history.signature());
    }

    private @Nullable Rejection checkAuthority(int epoch, Hash statement, byte[] signature) {
        VerifyingKey authority = membership.authority(epoch);
        if (authority == null) {
            return Rejection.UNKNOWN_AUTHORITY;
        }
        return authority.signed(statement, signature) ? null : Rejection.BAD_SIGNATURE;
    }

    /** Checks only who the signers are, not their signatures. */
    public @Nullable Rejection checkMajority(int shard, int generation, List<Seal> signers) {
        List<Integer> voters = membership.voters(shard, generation);
        if (voters == null) {
            return Rejection.UNORDERED_ROSTER;
        }
        Set<Integer> nodes = signers.stream().map(Seal::node).collect(Collectors.toSet());
        boolean majority = voters.stream().filter(nodes::contains).count() >= Shards.majority(voters.size());
        return majority && nodes.size() == signers.size() ? null : Rejection.NO_QUORUM;
    }
}
