package dev.hawser.consensus;

import dev.hawser.peer.message.Message;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.Incarnation;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.protocol.quorum.Vouch;
import java.util.Objects;

/**
 * Which incarnation a replica is, and how far it can answer for its past. See {@link RecoveryStatus}.
 *
 * <pre>
 * Event       From        To                                    When
 * (start)                 empty or unverified                   empty if its hard state says that it lost data
 * startOver   any         the same, under a new id              it lost its seat, or gives it up
 * vouch       unverified  vouched                               once its log has reached its fence
 * found       unverified  vouched, under its history's id       at once
 * review      empty       recovered, once that is on disk       a committed entry past its fence seats it
 * review      the others  recovered                             the same
 * </pre>
 */
final class IncarnationState {
    private final Replica replica;
    private final Host host;
    private final RaftLog log;
    private Incarnation incarnation;
    private boolean clearingLoss;
    /** Whether it has been vouched for, and its log has yet to reach its fence. */
    private boolean vouchWaits;
    /** Whether it takes its disk for that of a new or newly restored shard, and has yet to learn of a term. */
    private boolean founding;

    IncarnationState(Replica replica, long incarnationId, boolean founding) {
        this.replica = replica;
        host = replica.host;
        log = replica.log;
        incarnation = newcomer(incarnationId);
        this.founding = founding;
    }

    Incarnation incarnation() {
        return incarnation;
    }

    private Incarnation newcomer(long incarnationId) {
        return new Incarnation(incarnationId,
                replica.hardState().lostData() ? RecoveryStatus.EMPTY : RecoveryStatus.UNVERIFIED);
    }

    /** The voice for an ack. */
    Incarnation offered() {
        // An empty replica takes no seat in a generation that is over. It may have been one of that generation's
        // members, and deleted the very entries that ended it.
        boolean seatless = incarnation.recoveryStatus() == RecoveryStatus.EMPTY && replica.isSuperseded();
        return seatless ? Incarnation.SEATLESS : incarnation;
    }

    /**
     * The voice for a vote. A vouch counts at once for a log that has reached the fence. For a log that has not, this replica is
     * no better a witness than an empty disk: the entry that it stood aside for may have seated a lost member again.
     */
    Incarnation voiceFor(Ballot ballot) {
        if (ballot.last().term() < replica.hardState().fence()) {
            // This node may have yet to learn of the level.
            ElectionCertificate proof = replica.hardState().proof();
            return host.mayLoseMembers() || (proof != null && !proof.lost().isEmpty())
                    ? new Incarnation(incarnation.incarnationId(), RecoveryStatus.EMPTY)
                    : incarnation;
        }
        return vouchWaits ? new Incarnation(incarnation.incarnationId(), RecoveryStatus.VOUCHED) : incarnation;
    }

    /**
     * Promises not to count without this term's first entry, so that the entry can commit before it gets here. One that
     * counts, and has no room to catch up, first does as if it had restarted.
     */
    void standAside() {
        if (incarnation.recoveryStatus().compareTo(RecoveryStatus.VOUCHED) >= 0) {
            if (!DiskSpace.hasRoom(replica, host.self())) {
                startOver();
            }
            return;
        }
        long term = replica.term();
        ElectionCertificate proof = Objects.requireNonNull(replica.hardState().proof());
        if (log.lastTerm() == term
                || proof.ballot().electorate().generation() < host.membership().settledGeneration(replica.shard)) {
            return;
        }
        if (replica.hardState().fence() < term) {
            replica.save(replica.hardState().withFence(term));
        }
        Message promise = new Message.StandAside(replica.shard, term, incarnation);
        host.afterSync(() -> proof.votes().stream().map(vote -> vote.seal().node())
                .filter(node -> node != host.self() && !replica.isClosed()).forEach(node -> host.send(node, promise)));
    }

    /** The newest configuration has changed, and {@code before} is what it followed. */
    void configurationChanged(Configuration before) {
        if (before.seats(host.self(), incarnation.incarnationId())
                && !log.configuration().seats(host.self(), incarnation.incarnationId())) {
            // A base can skip the steps in which this node left the shard and was put back, with no seat.
            if (replica.ackTracker().seatedIncarnationId(host.self()) != 0
                    && incarnation.recoveryStatus() == RecoveryStatus.RECOVERED) {
                replica.observer.displaced();
            }
            // Another incarnation may have promised things in this one's name.
            startOver();
        }
    }

    /** A shard is founded with everyone's vote. So one that has had a leader, and not this replica's vote, is not new. */
    void learnedOfTerm(Ballot proven) {
        if (founding && (!proven.preVote() || proven.last().index() > log.lastIndex())) {
            LogResets.stopCounting(replica);
        }
        founding = false;
    }

    void startOver() {

        vouchWaits = false;
        speakAs(newcomer(host.random()));
    }

    /** Becomes recovered once it holds a committed entry that seats it, and the directory that this entry names. */
    void review() {
        if (incarnation.recoveryStatus() == RecoveryStatus.RECOVERED || clearingLoss) {
            return;
        }
        long fence = replica.hardState().fence();
        if (vouchWaits && log.syncedTerm() >= fence) {
            vouchWaits = false;
            speakAs(new Incarnation(incarnation.incarnationId(), RecoveryStatus.VOUCHED));
        }
        RaftLog.ActiveConfiguration admitting = log.committedActive();
        if (admitting.control() != null && log.committed().term() >= fence
                && admitting.configuration().seats(host.self(), incarnation.incarnationId())
                && log.synced().index() >= admitting.index()
                && host.membership().version() >= admitting.control().directoryVersion()) {
            if (replica.hardState().lostData()) {
                // Once recovered it may be made a voter, and one that restarted as empty could leave its set no quorum.
                clearingLoss = true;
                replica.save(replica.hardState().withLostData(false));
                host.afterSync(() -> {
                    clearingLoss = false;
                    replica.synced();
                });
            } else {
                speakAs(new Incarnation(incarnation.incarnationId(), RecoveryStatus.RECOVERED));
            }
        }
    }

    void found() {
        speakAs(new Incarnation(replica.history().incarnationId(), RecoveryStatus.VOUCHED));
    }

    boolean isFounding() {
        return founding;
    }

    /** Nobody's word shows that a shard is new, and that this disk has lost nothing. Only every member's vote does. */
    boolean isBlank() {
        return founding && log.lastIndex() == 0;
    }

    boolean vouch(Vouch vouch) {
        if (isBlank()) {
            return false;
        }
        founding = false;
        if (incarnation.recoveryStatus() == RecoveryStatus.EMPTY
                || incarnation.recoveryStatus() == RecoveryStatus.RECOVERED) {
            return false;
        }
        vouchWaits = log.syncedTerm() < replica.hardState().fence();
        // An incarnation id that has lost its seat is never taken up again.
        speakAs(new Incarnation(incarnation.incarnationId() == vouch.boot() ? vouch.boot() : vouch.incarnationId(),
                vouchWaits ? RecoveryStatus.UNVERIFIED : RecoveryStatus.VOUCHED));
        return true;
    }

    private void speakAs(Incarnation changed) {
        incarnation = changed;
        replica.incarnationChanged();
    }
}
