package dev.hawser.engine.replicas;

import dev.hawser.directory.topology.Placement;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.protocol.quorum.Vote;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds a replica that retired keys have taken to a term which its shard refuses. A term cannot be taken back, so it starts
 * again empty. That takes a recovered majority without it, which has all that was committed. The directory hears late
 * of a hand-over, and those who have left linger in their last term, so it takes one of each generation that may be in force.
 */
final class TermAudit {
    /** A member has acked in an earlier term from one time to the other, and been shown the proof each time. */
    private record Dissent(long since, long until) {}

    private static final class Dispute {
        final long term;
        final Map<Integer, Dissent> dissents = new HashMap<>();
        long askAt;

        Dispute(long term, long askAt) {
            this.term = term;
            this.askAt = askAt;
        }
    }

    private final ShardSet set;
    private final Loop loop;
    /** By shard. */
    private final Map<Integer, Dispute> disputes = new HashMap<>();

    TermAudit(ShardSet set, Loop loop) {
        this.set = set;
        this.loop = loop;
    }

    /** The replica has refused this message for its term. A leader that it ignores keeps such messages coming. */
    void onStaleTerm(HostedShard shard, int from, Message.ForShard message) {
        ElectionCertificate proof = shard.replica.hardState().proof();
        if (proof == null || proof.votes().stream().map(Vote::seal)
                .noneMatch(seal -> loop.directory.isRetired(seal.node(), seal.signer().rank()))) {
            return;
        }
        long now = loop.now();
        Dispute dispute = disputes.compute(shard.id, (_, old) -> old != null && old.term == shard.replica.term()
                ? old
                : new Dispute(shard.replica.term(), now));
        dispute.dissents.values().removeIf(dissent -> now - dissent.until > loop.timeouts.request());
        if (message instanceof Message.Ack ack && ack.incarnation().recoveryStatus() == RecoveryStatus.RECOVERED
                && set.failureDetector.reachable(from)) {
            dispute.dissents.merge(from, new Dissent(now, now), (old, _) -> new Dissent(old.since, now));
        }
        Placement placement = loop.directory.topology().placement(shard.id);
        if (placement.generations().stream().skip(placement.settled())
                .allMatch(generation -> isRefusedBy(generation.voters(), dispute))) {
            disputes.remove(shard.id);
            loop.alarm("retired keys had taken this node's replica of " + ReplicaDiagnosis.name(shard.id)
                    + " to a term that the other members refuse, so it has dropped it and copies again");
            new OverruledLogs(set).dropMisled(shard, set::replaceWithEmpty);
        } else if (now - dispute.askAt >= 0) {
            dispute.askAt = now + loop.timeouts.retry();
            placement.hosts().stream().filter(node -> node != loop.self())
                    .forEach(node -> set.host.send(node, new Message.Probe(shard.id, 0)));
        }
    }

    private boolean isRefusedBy(List<Integer> members, Dispute dispute) {
        return members.stream().filter(node -> hasRefused(dispute.dissents.get(node))).count() >= Shards
                .majority(members.size());
    }

    private boolean hasRefused(@Nullable Dissent dissent) {
        return dissent != null && dissent.until - dissent.since > 2 * loop.timeouts.request();
    }
}
