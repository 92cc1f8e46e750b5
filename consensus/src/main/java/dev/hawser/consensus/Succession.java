package dev.hawser.consensus;

import dev.hawser.consensus.Chain.Reign;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.protocol.ids.Position;
import dev.hawser.protocol.log.Control;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.quorum.Roster;
import dev.hawser.protocol.quorum.TermProof;
import dev.hawser.protocol.quorum.Vote;
import dev.hawser.protocol.trust.Membership;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rules for what may follow what in a log: who may seal, how a term opens, and how a roster may change. */
final class Succession {
    private Succession() {}

    /** Checks a run that the gate has passed, in its place: after {@code before}, with {@code reign} in force. */
    static @Nullable Rejection check(Reign reign, Position before, Run run, Membership membership) {
        Control control = run.first().body() instanceof Control body ? body : null;
        boolean opensTerm = run.first().term() > before.term();
        if (opensTerm && control == null) {
            return Rejection.UNPROVEN_TERM;
        }
        int leader = opensTerm && control != null ? control.proof().ballot().candidate() : reign.leader();
        if (run.seal().node() != leader) {
            return Rejection.NOT_LEADER;
        }
        if (opensTerm ? !reign.roster().honours(run.seal()) : run.seal().signer().rank() < reign.leaderKeyFloor()) {
            return Rejection.RETIRED_KEY;
        }
        if (control == null) {
            return null;
        }
        if (opensTerm) {
            return checkOpening(reign.roster(), before, control);
        }
        if (reign.control() == null || !control.proof().ballot().equals(reign.control().proof().ballot())) {
            return Rejection.UNPROVEN_TERM;
        }
        return isStep(reign.roster(), control.roster(), membership) ? null : Rejection.UNORDERED_ROSTER;
    }

    /** Any later leader holds all that is committed, so its voters and their keys are no older than this roster's. */
    static @Nullable Rejection checkElectors(Roster committed, TermProof proof) {
        if (proof.ballot().electorate().generation() < committed.generation()) {
            return Rejection.NOT_MEMBER;
        }
        boolean retired = proof.votes().stream().map(Vote::seal)
                .anyMatch(seal -> committed.member(seal.node()) != null && !committed.honours(seal));
        return retired ? Rejection.RETIRED_KEY : null;
    }

    /** The roster of a term's first entry: the incarnations that elected the leader take their seats. */
    static Roster opening(Roster roster, List<Vote> votes) {
        Map<Integer, Long> nonces = new HashMap<>();
        votes.forEach(vote -> nonces.put(vote.seal().node(), vote.voice().nonce()));
        return roster.withMembers(roster.members().stream().map(member -> new Roster.Member(member.node(),
                nonces.getOrDefault(member.node(), member.nonce()), member.keyFloor())).toList());
    }

    private static @Nullable Rejection checkOpening(Roster roster, Position before, Control control) {
        TermProof proof = control.proof();
        if (!proof.ballot().last().equals(before)) {
            return Rejection.BROKEN_CHAIN;
        }
        List<Vote> electing = new Quorum(roster).electing(proof.votes(), null);
        if (!proof.ballot().electorate().equals(roster.electorate()) || electing == null) {
            return Rejection.NO_QUORUM;
        }
        return control.roster().equals(opening(roster, proof.votes())) ? null : Rejection.UNORDERED_ROSTER;
    }

    private static boolean isStep(Roster from, Roster to, Membership membership) {
        for (Roster.Member member : to.members()) {
            Roster.Member earlier = from.member(member.node());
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
