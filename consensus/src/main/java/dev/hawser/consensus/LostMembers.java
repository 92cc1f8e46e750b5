package dev.hawser.consensus;

import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.LostDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The members that a replica may go on without, because an operator has signed that their disks are gone. A statement lives
 * only in the memory of the replica that was handed it, so no old disk has one. It also ends when the member is heard or seated again.
 * See {@code journal/lost-members.md}.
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
        replica.row.stir();
    }

    /** Those that the log's last election went without, while every seat is as it left them. One seated since may be an old disk. */
    static List<LostDisk> ofLastElection(RaftLog log) {
        ControlEntry newest = log.activeConfiguration().control();
        if (newest == null || newest.proof().lost().isEmpty()) {
            return List.of();
        }
        Configuration seats = newest.configuration();
        boolean unchanged = seats.electorate().equals(newest.proof().ballot().electorate())
                && seats.equals(AppendRules.opening(seats, newest.proof()));
        return unchanged ? newest.proof().lost() : List.of();
    }

    /** Those for this replica's next election. */
    List<LostDisk> inForce() {
        forgetEnded();
        return handed.stream().map(Handed::lost).filter(lost -> replica.electors().isVoter(lost.node())).toList();
    }

    List<Integer> nodes() {
        return handed.isEmpty() ? List.of() : inForce().stream().map(LostDisk::node).toList();
    }

    boolean isEmpty() {
        return handed.isEmpty();
    }

    /** Whether every voter is one of these, or lost. */
    boolean isEveryoneLeft(IntPredicate present) {
        return replica.electionQuorum().isEveryone(node -> present.test(node) || nodes().contains(node));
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
