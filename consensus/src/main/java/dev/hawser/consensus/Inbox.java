package dev.hawser.consensus;

import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.gate.Verified;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.ids.LogPosition;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Checks each message against a replica's term and log, and hands it to the part that acts on it. */
final class Inbox {
    private Inbox() {}

    static @Nullable Rejection receive(Replica replica, Verified verified) {
        Peer from = verified.from();
        if (replica.distrusts(from.node(), from.keyRank())) {
            return Rejection.EQUIVOCATION;
        }
        return switch (verified.message()) {
            case Message.Ack ack -> onAck(replica, from.node(), ack);
            case Message.Append append -> fromLeader(replica, from.node(), append.term(),
                    follower -> follower.onAppend(from, append.batches()));
            case Message.Copy copy -> fromLeader(replica, from.node(), copy.term(),
                    follower -> follower.onCopy(from, copy.run()));
            case Message.Resign resign -> fromLeader(replica, from.node(), resign.term(),
                    follower -> follower.onResign(resign));
            case Message.SealedResign resign -> Resignations.onSealed(replica, from.node(), resign);
            case Message.PassOver passOver -> fromLeader(replica, from.node(), passOver.term(), _ -> {
                replica.incarnationState().standAside();
                return null;
            });
            case Message.StandAside promise -> PassOver.onStandAside(replica, from.node(), promise);
            case Message.AnnounceTerm announce -> onAnnounceTerm(replica, from.node(), announce);
            case Message.VoteRequest voteRequest -> Voter.onVoteRequest(replica, voteRequest);
            case Message.VoteResponse voteResponse ->
                replica.role() instanceof Follower follower ? follower.onVoteResponse(voteResponse) : null;
            case Message.VoteRefusal refusal -> onVoteRefusal(replica, from.node(), refusal);
            case Message.Probe probe -> {
                replica.host.send(from.node(), replica.ack(-1, false, probe.id()));
                yield null;
            }
            case Message.CosignRequest ask -> replica.checkpoints().onCosignRequest(from.node(), ask.body());
            case Message.Cosignature cosignature ->
                replica.checkpoints().onCosignature(cosignature.body(), cosignature.seal());
            case Message.CheckpointMessage checkpointMessage ->
                onCheckpoint(replica, checkpointMessage.checkpoint().body().position());
            default -> Rejection.MALFORMED;
        };
    }

    private static @Nullable Rejection fromLeader(Replica replica, int from, long claimedTerm,
            Function<Follower, @Nullable Rejection> action) {
        if (replica.row.follows(from, claimedTerm)) {
            return action.apply((Follower) replica.role());
        }
        return claimedTerm == replica.term() ? Rejection.NOT_LEADER : Terms.refuse(replica, from, claimedTerm);
    }

    private static @Nullable Rejection onAck(Replica replica, int from, Message.Ack ack) {
        long term = replica.term();
        if (ack.term() != term) {
            return Terms.refuse(replica, from, ack.term());
        }
        RaftLog log = replica.log;
        LogPosition synced = ack.synced();
        boolean ofThisTerm = synced.term() == term;
        boolean ahead = synced.index() > log.lastIndex();
        boolean news = synced.index() > log.committedIndex();
        boolean held = (news || replica.leads()) && log.holds(synced);
        if (replica.role() instanceof Leader leading) {
            if (ofThisTerm && !held) {
                leading.resend(from, ack, false);
                // A trimmed entry cannot be compared.
                return synced.index() < replica.host.trimmed(replica.shard) ? null : Rejection.FALSE_ACK;
            }
            leading.onAck(from, ack, held);
        } else if (ofThisTerm && news && !ahead && !held && log.lastTerm() == term) {
            return Rejection.FALSE_ACK;
        }
        AckTracker ackTracker = replica.ackTracker();
        if (ofThisTerm && news && ackTracker.isMember(from)) {
            replica.host.blocks().hurry();
            if (held) {
                replica.countAck(from, synced.index(), ack.incarnation());
            } else if (ahead) {
                ackTracker.ahead(from, ack);
            }
        }
        QuorumReads reads = replica.reads();
        if (ack.echo() != 0 && reads != null) {
            reads.onEcho(from, ack);
        }
        return null;
    }

    private static @Nullable Rejection onVoteRefusal(Replica replica, int from, Message.VoteRefusal refusal) {
        if (refusal.term() != replica.term()) {
            return Terms.refuse(replica, from, refusal.term());
        }
        if (replica.role() instanceof Follower follower) {
            follower.electionTimer.onVoteRefusal(from, refusal.votedFor());
        }
        return null;
    }

    private static @Nullable Rejection onAnnounceTerm(Replica replica, int from, Message.AnnounceTerm announce) {
        long shown = announce.proof().ballot().term();
        Rejection rejection = shown < replica.term()
                ? Terms.refuse(replica, from, shown)
                : Terms.learn(replica, announce.proof());
        if (rejection == null && replica.leader() == from && replica.role() instanceof Follower follower) {
            follower.onProbe(announce.sent());
        }
        return rejection;
    }

    private static @Nullable Rejection onCheckpoint(Replica replica, LogPosition position) {
        if (replica.log.holds(position)) {
            replica.commit(position.index());
        }
        return null;
    }
}
