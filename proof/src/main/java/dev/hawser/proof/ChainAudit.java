package dev.hawser.proof;

import dev.hawser.peer.gate.Proofs;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.trust.Membership;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.storage.StoredBase;
import java.util.List;

/** Checks one shard's runs from its first entry on, as a follower would have when they were sent. */
final class ChainAudit {
    private final Membership membership;
    private final Proofs proofs;
    private final Signers signers;
    private final int shard;
    private LogPosition last;
    private Configuration configuration;
    private int leader;
    /** The last index under the seal of a key that the trust root does not know to be retired. */
    private long confirmed;
    /** The end of its base, or 0. */
    private long certified;

    ChainAudit(Membership membership, Proofs proofs, Signers signers, int shard) {
        this.signers = signers;
        this.membership = membership;
        this.proofs = proofs;
        this.shard = shard;
        last = LogPosition.origin(membership.cluster(), shard);
        List<Integer> founders = membership.voters(shard, 0);
        if (founders == null) {
            throw ProofException.at(shard, 1, "the cluster has no such shard");
        }
        configuration = Configuration.founding(founders);
    }

    LogPosition last() {
        return last;
    }

    /** For a trimmed replica. A majority's certificate then stands for all that the base covers. */
    void startFrom(StoredBase stored) {
        Base base = stored.base();
        ArchiveCertificate certificate = stored.certificate();
        require(proofs.check(certificate) == null && certificate.statement().shard() == shard
                && certificate.statement().base().equals(base.digest()), base.end().index(),
                "no majority certified the base that its log starts from");
        ControlEntry control = (ControlEntry) base.control().body();
        last = base.end();
        certified = last.index();
        configuration = control.configuration();
        leader = control.proof().ballot().candidate();
        confirmed = certificate.seals().stream().anyMatch(signers::isRetired) ? 0 : certified;
    }

    /** The scan gives only runs that link, so the base's end vouches for those before it. */
    void accept(SealedBatch batch) {
        if (batch.firstIndex() <= certified && certified <= batch.last().index()) {
            require(batch.from(certified).first().position().equals(last), certified,
                    "it is not the entry that was archived");
        }
        if (batch.last().index() > certified) {
            check(batch.firstIndex() <= certified ? batch.from(certified + 1) : batch);
        }
    }

    private void check(SealedBatch batch) {
        LogPosition before = last;
        for (Entry entry : batch.entries()) {
            require(entry.shard() == shard && entry.follows(last) && entry.term() == batch.first().term(),
                    last.index() + 1, "it does not link to the entry before it");
            require(entry.body() instanceof EventsBody events
                    ? events.sections().stream().allMatch(section -> membership.belongs(shard, section.unsequenced()))
                    : batch.entries().size() == 1, entry.index(), "it does not belong here");
            last = entry.position();
        }
        long first = batch.first().index();
        String sealed = first == last.index() ? "its seal" : "the seal on it and those through " + last.index();
        require(proofs.verifies(batch.seal(), last.hash()), first,
                sealed + " does not verify, so something was altered");
        Configuration next = configuration;
        if (batch.first().body() instanceof ControlEntry controlEntry) {
            acceptControl(controlEntry, before);
            next = controlEntry.configuration();
            // After a restore, or the loss of a whole move, the members before the entry are not those who made it.
            boolean resumes = controlEntry.proof().ballot().electorate().generation() > configuration.generation()
                    && last.term() != before.term();
            configuration = resumes || membership.opensEra(shard, last) ? next : configuration;
        } else {
            require(last.term() == before.term(), first, "its term was never opened");
        }
        boolean applied = membership.hasApplied(shard, last);
        require(applied || batch.seal().node() == leader, first,
                sealed + " is by node " + batch.seal().node() + ", and node " + leader + " led that term");
        require(applied || configuration.honours(batch.seal()), first,
                sealed + " is by a key that was retired before it");
        configuration = next;
        confirmed = signers.isRetired(batch.seal()) ? confirmed : last.index();
    }

    /** Retired keys can write any chain, but a later seal by a key in force covers all that is before it. */
    void finish() {
        require(confirmed == last.index(), confirmed + 1, FolderAudit.UNCONFIRMED);
    }

    private void acceptControl(ControlEntry controlEntry, LogPosition before) {
        Ballot ballot = controlEntry.proof().ballot();
        boolean opens = last.term() != before.term();
        require(!ballot.preVote() && ballot.shard() == shard && ballot.term() == last.term()
                && (opens ? ballot.last().equals(before) : ballot.candidate() == leader)
                && proofs.check(controlEntry.proof()) == null, last.index(), "no majority elected its leader");
        Configuration named = controlEntry.configuration();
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
