package dev.hawser.consensus;

import dev.hawser.protocol.Invariant;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.SignedHead;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.RecoveryStatus;
import org.jspecify.annotations.Nullable;

/** The changes to a replica's log that no leader's entries make: a damaged tail is lost, or the log starts from a base. */
public final class LogResets {
    private LogResets() {}

    /**
     * Gives up an uncommitted tail that the disk has damaged, and with it the right to count in a majority.
     *
     * @param tip of the entry at {@code index}, which ends a sealed batch
     */
    public static void loseEntriesAfter(Replica replica, long index, @Nullable SignedHead tip) {
        RaftLog log = replica.log;
        if (index < log.last().index() && log.canCutAfter(index)) {
            Roles.withdrew(replica);
            log.loseAfter(index, tip);
            replica.logWasReset();
            stopCounting(replica);
        }
    }

    /** For a replica that gives up entries which it may have acked, and which nothing proves uncommitted. */
    static void stopCounting(Replica replica) {
        replica.save(replica.hardState().withLostData(true));
        replica.incarnationState().startOver();
    }

    /** For a replica that doubts its log. As after a restart, a term can then begin without it, and it can stand aside. */
    public static void giveUpSeat(Replica replica) {
        if (replica.incarnation().recoveryStatus().compareTo(RecoveryStatus.VOUCHED) >= 0) {
            replica.incarnationState().startOver();
        }
    }

    /** For a leader that has found that its log must be reset first. */
    public static void resign(Replica replica) {
        ((Leader) replica.role()).resign(0);
    }

    /** Adds an entry that the directory's copy has applied to a log that has lost it, under this node's own seal. */
    public static void refill(Replica replica, SealedBatch batch) {
        Invariant.check(replica.host.membership().hasApplied(replica.shard, batch.end())
                && batch.first().follows(replica.log.last()), "only the directory's next applied entry is put back");
        if (batch.first().body() instanceof ControlEntry control && batch.first().term() > replica.term()) {
            Roles.learnedOfTerm(replica, control.proof());
        }
        replica.append(batch);
        replica.commit(batch.end().index());
    }

    /** Whether the replica lacks a position that is proved to be committed, and could start its log there. */
    public static boolean mayStartFrom(Replica replica, LogPosition end) {
        RaftLog log = replica.log;
        if (replica.leads() || end.term() > replica.term() || end.index() <= log.committedIndex()) {
            return false;
        }
        // An entry that cannot be read may be that very one, and those after it may have been acked.
        LogPosition mine = log.position(end.index());
        return mine == null ? end.index() > log.lastIndex() : !mine.equals(end);
    }

    /**
     * Any entries after the base's end are not of the committed chain, so nothing that is given up can be needed.
     *
     * @param store gives the store its base, after which the old entries can no longer be looked up
     */
    public static void startFrom(Replica replica, Base base, Runnable store) {
        Invariant.check(mayStartFrom(replica, base.end()), "a base takes the place only of a log that lacks its end");
        store.run();
        RaftLog log = replica.log;
        Configuration before = log.committedConfiguration();
        log.startFrom(base);
        replica.forgetSpilled();
        replica.logWasReset();
        Roles.withdrew(replica);
        replica.incarnationState().configurationChanged(before);
        replica.row.announceCommit();
        replica.reviewWaiting();
        goOnFrom(replica, base.end());
    }

    /** For an entry in the log that is proved to be committed: asks the leader for what follows. */
    public static void goOnFrom(Replica replica, LogPosition end) {
        replica.commit(end.index());
        if (replica.role() instanceof Follower follower && replica.leader() != 0) {
            follower.goOnFrom(end.index());
        }
    }
}
