package dev.hawser.consensus;

import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.LostDisk;
import dev.hawser.protocol.quorum.ToldLoss;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The members that a replica may go on without, because an operator has signed that their disks are gone. A statement lives
 * only in the memory of the replica that was handed it, so no old disk has one. It also ends when the member is heard or seated again.
 * See {@code journal/lost-members.md}.
 */
public final class LostMembers {
    private final Replica replica;
    private final List<ToldLoss> handed = new ArrayList<>(0);

    LostMembers(Replica replica) {
        this.replica = replica;
    }

    /** Takes a checked statement about one of the shard's members. */
    public static void declare(Replica replica, LostDisk lost) {
        if (replica.incarnationState().isBlank()) {
            return;
        }
        LostMembers members = replica.lostMembers;
        members.handed.removeIf(each -> each.node() == lost.node());
        members.handed.add(new ToldLoss(lost, members.seatedId(lost), members.settledGeneration()));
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
    List<ToldLoss> inForce() {
        if (handed.isEmpty()) {
            return List.of();
        }
        forgetEnded();
        return handed.stream().filter(lost -> replica.electors().isVoter(lost.node())).toList();
    }

    List<Integer> nodes() {
        return inForce().stream().map(ToldLoss::node).toList();
    }

    boolean isEmpty() {
        return handed.isEmpty();
    }

    /** Whether every voter is one of these, or lost. */
    boolean isEveryoneLeft(IntPredicate present) {
        return replica.electionQuorum().isEveryone(node -> present.test(node) || nodes().contains(node));
    }

    void forgetEnded() {
        handed.removeIf(this::hasEnded);
    }

    /** By what this replica knows, whichever was handed it. */
    boolean hasEnded(ToldLoss told) {
        long seated = seatedId(told.statement());
        return replica.host.peers().reachable(told.node()) || told.settledGeneration() != settledGeneration()
                || (seated != 0 && seated != told.seatedId());
    }

    private long seatedId(LostDisk lost) {
        Configuration.Member member = replica.electors().member(lost.node());
        return member == null ? 0 : member.incarnationId();
    }

    private int settledGeneration() {
        return replica.host.membership().settledGeneration(replica.shard);
    }
}
