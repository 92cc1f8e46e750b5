package dev.hawser.consensus;

import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.LostDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The members that a replica may go on without, because an operator has signed that their disks are gone. The statement is
 * handed to the running replicas. Their leader vacates the member's seat, and repeats the statement in each control entry, so it
 * outlasts restarts. It ends when the member has a seat again. See {@code journal/lost-members.md}.
 */
public final class LostMembers {
    /** A statement is about the seat and the generation that the replica knew of when it came. */
    private record Handed(LostDisk lost, long seatedId, int settledGeneration) {}

    private final Replica replica;
    private final List<Handed> handed = new ArrayList<>(0);

    LostMembers(Replica replica) {
        this.replica = replica;
    }

    /** Takes a checked statement about one of the shard's members. */
    public static void declare(Replica replica, LostDisk lost) {
        LostMembers members = replica.lostMembers;
        members.handed.removeIf(each -> each.lost.node() == lost.node());
        members.handed.add(new Handed(lost, members.seatedId(lost), members.settledGeneration()));
        if (replica.role() instanceof Leader leader) {
            leader.reviewConfiguration();
        }
    }

    /** Those in a log's newest control entry. */
    static List<LostDisk> onRecord(RaftLog log) {
        ControlEntry newest = log.activeConfiguration().control();
        return newest == null || newest.proof().lost().isEmpty()
                ? List.of()
                : newest.proof().lost().stream().filter(lost -> newest.configuration().seats(lost.node(), 0)).toList();
    }

    /** Those for this replica's next election or control entry. A member that can be heard speaks for itself. */
    List<LostDisk> inForce() {
        forgetEnded();
        Map<Integer, LostDisk> byNode = new TreeMap<>();
        // A log that lacks a move or a recovery may also lack the member's return.
        if (!replica.isSuperseded() && replica.log.history().equals(replica.history())) {
            onRecord(replica.log).forEach(lost -> byNode.put(lost.node(), lost));
        }
        handed.forEach(each -> byNode.putIfAbsent(each.lost.node(), each.lost));
        byNode.keySet()
                .removeIf(node -> replica.host.peers().reachable(node) || replica.electors().member(node) == null);
        return List.copyOf(byNode.values());
    }

    void forgetEnded() {
        handed.removeIf(each -> replica.host.peers().reachable(each.lost.node())
                || each.settledGeneration != settledGeneration()
                || (seatedId(each.lost) != 0 && seatedId(each.lost) != each.seatedId));
    }

    private long seatedId(LostDisk lost) {
        Configuration.Member member = replica.electors().member(lost.node());
        return member == null ? 0 : member.incarnationId();
    }

    private int settledGeneration() {
        return replica.host.membership().settledGeneration(replica.shard);
    }
}
