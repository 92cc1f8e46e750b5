package dev.hawser.proof;

import dev.hawser.peer.gate.Proofs;
import dev.hawser.protocol.ids.Position;
import dev.hawser.protocol.log.Batch;
import dev.hawser.protocol.log.Control;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Roster;
import dev.hawser.protocol.trust.Membership;
import dev.hawser.protocol.trust.ProofException;
import java.util.List;

/** Checks one shard's runs from its first entry on, as a follower would have when they were sent. */
final class ChainAudit {
    private final Membership membership;
    private final Proofs proofs;
    private final Signers signers;
    private final int shard;
    private Position last;
    private Roster roster;
    private int leader;
    /** The last index under the seal of a key that the trust root does not know to be retired. */
    private long confirmed;

    ChainAudit(Membership membership, Proofs proofs, Signers signers, int shard) {
        this.signers = signers;
        this.membership = membership;
        this.proofs = proofs;
        this.shard = shard;
        last = Position.origin(membership.cluster(), shard);
        List<Integer> founders = membership.voters(shard, 0);
        if (founders == null) {
            throw ProofException.at(shard, 1, "the cluster has no such shard");
        }
        roster = Roster.founding(founders);
    }

    Position last() {
        return last;
    }

    void accept(Run run) {
        Position before = last;
        for (Entry entry : run.entries()) {
            require(entry.shard() == shard && entry.follows(last) && entry.term() == run.first().term(),
                    last.index() + 1, "it does not link to the entry before it");
            require(entry.body() instanceof Batch batch
                    ? membership.belongs(shard, batch.draft())
                    : run.entries().size() == 1, entry.index(), "it does not belong here");
            last = entry.position();
        }
        long first = run.first().index();
        String sealed = first == last.index() ? "its seal" : "the seal on it and those through " + last.index();
        require(proofs.verifies(run.seal(), last.hash()), first, sealed + " does not verify, so something was altered");
        Roster next = roster;
        if (run.first().body() instanceof Control control) {
            acceptControl(control, before);
            next = control.roster();
        } else {
            require(last.term() == before.term(), first, "its term was never opened");
        }
        require(run.seal().node() == leader, first,
                sealed + " is by node " + run.seal().node() + ", and node " + leader + " led that term");
        require(roster.honours(run.seal()), first, sealed + " is by a key that was retired before it");
        roster = next;
        confirmed = signers.isRetired(run.seal()) ? confirmed : last.index();
    }

    /** Retired keys can write any chain, but a later seal by a key in force covers all that is before it. */
    void finish() {
        require(confirmed == last.index(), confirmed + 1, FolderAudit.UNCONFIRMED);
    }

    private void acceptControl(Control control, Position before) {
        Ballot ballot = control.proof().ballot();
        boolean opens = last.term() != before.term();
        require(ballot.binding() && ballot.shard() == shard && ballot.term() == last.term()
                && (opens ? ballot.last().equals(before) : ballot.candidate() == leader)
                && proofs.check(control.proof()) == null, last.index(), "no majority elected its leader");
        Roster named = control.roster();
        require(named.voters().equals(membership.voters(shard, named.generation()))
                && named.incoming().equals(membership.voters(shard, named.target())), last.index(),
                "its members are not ones that this folder's directory ordered");
        leader = ballot.candidate();
    }

    private void require(boolean condition, long index, String problem) {
        if (!condition) {
            throw ProofException.at(shard, index, problem);
        }
    }
}
