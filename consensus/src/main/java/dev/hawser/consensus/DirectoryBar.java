package dev.hawser.consensus;

import dev.hawser.peer.message.Message;
import dev.hawser.protocol.trust.Membership;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How much of the directory a voter asks of a candidate that is not recovered. The winner names the version that restarted
 * members must reach, so it must know what this voter knew once they had all started, and the latest of the shard's keys and
 * moves. The rest of the voter's present version would be out of reach while orders come faster than a request travels.
 */
final class DirectoryBar {
    private final Replica replica;
    /** By candidate: this node's version when it first asked, since any member last started. */
    private final Map<Integer, Bar> bars = new HashMap<>();

    private record Bar(long incarnationId, List<Long> boots, long version) {}

    DirectoryBar(Replica replica) {
        this.replica = replica;
    }

    boolean isMetBy(Message.VoteRequest request) {
        Membership membership = replica.host.membership();
        long incarnationId = request.ballot().candidateIncarnationId();
        List<Long> boots = replica.electors().members().stream().map(member -> replica.host.peers().boot(member.node()))
                .toList();
        Bar bar = bars.merge(request.ballot().candidate(), new Bar(incarnationId, boots, membership.version()),
                (old, now) -> old.incarnationId == incarnationId && old.boots.equals(boots) ? old : now);
        return request.directoryVersion() >= Math.max(bar.version, membership.changedAt(replica.shard));
    }
}
