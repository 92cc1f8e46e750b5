package dev.hawser.consensus;

import dev.hawser.consensus.RaftLog.ActiveConfiguration;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.ColdStart;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.Vote;
import dev.hawser.protocol.trust.Membership;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rules for what may follow what in a log: who may seal, how a term opens, and how a configuration may change. */
final class AppendRules {
    private AppendRules() {}

    /**
     * Checks a sealed batch that the gate has passed, in its place: after {@code before}, with {@code activeConfiguration} in
     * force.
     */
    static @Nullable Rejection check(ActiveConfiguration activeConfiguration, LogPosition before, SealedBatch batch,
            Membership membership) {
        ControlEntry controlEntry = batch.first().body() instanceof ControlEntry body ? body : null;
        if (controlEntry != null && membership.opensEra(batch.shard(), batch.end())) {
            return null; // The members before it are gone. The authority has named its hash, and so all before it too.
        }
        boolean opensTerm = batch.first().term() > before.term();
        if (controlEntry != null && !(keepsArchive(activeConfiguration, before, controlEntry.archived())
                && keepsColdStarts(activeConfiguration, controlEntry,
                        opensTerm && batch.shard() != Shards.DIRECTORY))) {
            return Rejection.BROKEN_CHAIN;
        }
        if (opensTerm) {
            if (controlEntry == null) {
                return Rejection.UNPROVEN_TERM;
            } else if (batch.seal().node() != controlEntry.proof().ballot().candidate()) {
                return Rejection.NOT_LEADER;
            }
            Configuration electors = electors(activeConfiguration.configuration(), controlEntry.proof().ballot(),
                    membership);
            return electors.honours(batch.seal())
                    ? checkOpening(electors, before, controlEntry)
                    : Rejection.RETIRED_KEY;
        }
        Rejection rejection = checkSealer(activeConfiguration, batch.seal());
        if (rejection == null && batch.first().body() instanceof RulingEntry ruling) {
            return isApproved(activeConfiguration, ruling) ? null : Rejection.NO_QUORUM;
        } else if (rejection != null || controlEntry == null) {
            return rejection;
        }
        if (activeConfiguration.control() == null
                || !controlEntry.proof().ballot().equals(activeConfiguration.control().proof().ballot())) {
            return Rejection.UNPROVEN_TERM;
        }
        return isStep(activeConfiguration.configuration(), controlEntry.configuration(), membership)
                ? null
                : Rejection.UNORDERED_ROSTER;
    }

    /**
    * A hold is acknowledged only once a control entry after it has committed. So approvals that were gathered before the
    * hold cannot be used after that.
    */
    static boolean isApproved(ActiveConfiguration active, RulingEntry ruling) {
        Configuration configuration = active.configuration();
        return ruling.control() == active.index() && ruling.approvals().stream().filter(configuration::honours)
                .map(Seal::node).distinct()
                .filter(configuration.voters()::contains).count() >= Shards.majority(configuration.voters().size());
    }

    /** A control entry repeats the newest certificate, or has the next. So they leave no gap, and never overlap. */
    private static boolean keepsArchive(ActiveConfiguration active, LogPosition before,
            @Nullable ArchiveCertificate next) {
        ArchiveCertificate newest = active.archived();
        if (next == null) {
            return newest == null;
        }
        return (newest != null && newest.isSame(next))
                || (next.through() <= before.index() && mayFollow(newest, next, active.configuration()));
    }

    /** A leader that has yet to hear of level 5 adds none. */
    private static boolean keepsColdStarts(ActiveConfiguration active, ControlEntry next, boolean mayAdd) {
        return next.coldStarts().equals(active.coldStarts()) || (mayAdd
                && next.coldStarts()
                        .equals(ColdStart.after(active.coldStarts(), active.configuration(), next.proof())));
    }

    static boolean mayFollow(@Nullable ArchiveCertificate newest, ArchiveCertificate next,
            Configuration configuration) {
        return next.statement().previous().equals(newest == null ? Hash.ZERO : newest.statement().base())
                && next.statement().generation() == configuration.generation()
                && next.seals().stream().allMatch(configuration::honours);
    }

    /** Within a term, only its leader seals, with a key that the log has not retired. */
    static @Nullable Rejection checkSealer(ActiveConfiguration activeConfiguration, Seal seal) {
        return checkSealer(activeConfiguration.leader(), activeConfiguration.leaderKeyFloor(), seal);
    }

    static @Nullable Rejection checkSealer(int leader, long keyFloor, Seal seal) {
        if (seal.node() != leader) {
            return Rejection.NOT_LEADER;
        }
        return seal.signer().rank() < keyFloor ? Rejection.RETIRED_KEY : null;
    }

    /**
     * Any later leader holds all that is committed, so its voters and their keys are no older than this
     * configuration's.
     */
    static @Nullable Rejection checkElectors(Configuration committed, ElectionCertificate proof) {
        if (proof.ballot().electorate().generation() < committed.generation()) {
            return Rejection.NOT_MEMBER;
        }
        boolean retired = proof.votes().stream().map(Vote::seal)
                .anyMatch(seal -> committed.member(seal.node()) != null && !committed.honours(seal));
        return retired ? Rejection.RETIRED_KEY : null;
    }

    /** Who elects on a ballot, for a log whose newest configuration is {@code last}. */
    static Configuration electors(Configuration last, Ballot ballot, Membership membership) {
        return electors(last, ballot.shard(),
                Math.min(ballot.electorate().generation(), membership.settledGeneration(ballot.shard())), membership);
    }

    /**
     * A log from before a settled generation is elected on by that generation, in which nobody has a seat. So it takes everyone
     * or a vouched majority. One of those holds the move, and refuses, unless a majority of their disks are lost.
     */
    static Configuration electors(Configuration last, int shard, int settled, Membership membership) {
        if (settled <= last.generation()) {
            return last;
        }
        List<Integer> voters = Objects.requireNonNull(membership.voters(shard, settled));
        return new Configuration(settled, voters, settled, voters, false, voters.stream().map(node -> {
            Configuration.Member earlier = last.member(node);
            return new Configuration.Member(node, 0, earlier == null ? 0 : earlier.keyFloor());
        }).toList());
    }

    /** The configuration of a term's first entry: the incarnations that elected the leader take their seats, and lost members leave theirs. */
    static Configuration opening(Configuration configuration, ElectionCertificate proof) {
        Map<Integer, Long> incarnationIds = new HashMap<>();
        proof.votes().forEach(vote -> incarnationIds.put(vote.seal().node(), vote.incarnation().incarnationId()));
        proof.lost().forEach(lost -> incarnationIds.put(lost.node(), 0L));
        return configuration.withMembers(configuration.members().stream()
                .map(member -> new Configuration.Member(member.node(),
                        incarnationIds.getOrDefault(member.node(), member.incarnationId()), member.keyFloor()))
                .toList());
    }

    private static @Nullable Rejection checkOpening(Configuration configuration, LogPosition before,
            ControlEntry controlEntry) {
        ElectionCertificate proof = controlEntry.proof();
        if (!proof.ballot().last().equals(before)) {
            return Rejection.BROKEN_CHAIN;
        }
        List<Vote> electing = new Quorum(configuration, proof.lost()).electing(proof.votes(), null);
        if (!proof.ballot().electorate().equals(configuration.electorate()) || electing == null) {
            return Rejection.NO_QUORUM;
        }
        return controlEntry.configuration().equals(opening(configuration, proof))
                ? null
                : Rejection.UNORDERED_ROSTER;
    }

    private static boolean isStep(Configuration from, Configuration to, Membership membership) {
        for (Configuration.Member member : to.members()) {
            Configuration.Member earlier = from.member(member.node());
            long floor = earlier == null ? 0 : earlier.keyFloor();
            if (member.keyFloor() < floor || member.keyFloor() > Math.max(floor, membership.keyFloor(member.node()))) {
                return false;
            }
        }
        if (from.joint()) {
            return to.target() == from.target() && to.generation() == (to.joint() ? from.generation() : from.target());
        }
        return to.generation() == from.generation()
                && (to.joint() ? to.target() == from.target() : to.target() >= from.target());
    }
}
