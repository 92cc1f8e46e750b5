package dev.hawser.protocol.quorum;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's members, as its own log records them. It takes effect when appended.
 *
 * @param voters the nodes of {@code generation}, in order of preference for leading
 * @param target the generation being moved to; equal to {@code generation} when there is no move
 * @param incoming the nodes of {@code target}: learners until the roster is {@code joint}
 * @param members every voter and incoming node
 */
public record Roster(int generation, List<Integer> voters, int target, List<Integer> incoming, boolean joint,
        List<Member> members) {
    /**
     * One node's seat.
     *
     * @param nonce the incarnation that holds the seat, or 0 before any is admitted
     * @param keyFloor the lowest key rank that may seal or vote from here on
     */
    public record Member(int node, long nonce, long keyFloor) {}

    /** The roster before a shard's first entry. */
    public static Roster founding(List<Integer> voters) {
        return new Roster(0, voters, 0, voters, false, voters.stream().map(node -> new Member(node, 0, 0)).toList());
    }

    public @Nullable Member member(int node) {
        for (Member member : members) {
            if (member.node == node) {
                return member;
            }
        }
        return null;
    }

    public boolean seats(int node, long nonce) {
        Member member = member(node);
        return member != null && member.nonce == nonce;
    }

    /** Whether the seal's key is a member's, and is not retired here. */
    public boolean honours(Seal seal) {
        Member member = member(seal.node());
        return member != null && seal.signer().rank() >= member.keyFloor;
    }

    public boolean isVoter(int node) {
        return voters.contains(node) || (joint && incoming.contains(node));
    }

    public Electorate electorate() {
        return new Electorate(generation, joint ? target : generation);
    }

    public Roster withMembers(List<Member> changed) {
        return new Roster(generation, voters, target, incoming, joint, changed);
    }

    public void write(WireWriter out) {
        out.number(generation).numbers(voters).number(target).numbers(incoming).bool(joint)
                .list(members, (member, to) -> to.number(member.node).i64(member.nonce).number(member.keyFloor));
    }

    public static Roster read(WireReader in) {
        int most = Shards.MAX_MEMBERS;
        Roster roster = new Roster(in.smallNumber(), in.numbers(most), in.smallNumber(), in.numbers(most), in.bool(),
                in.list(2 * most, from -> new Member(from.smallNumber(), from.i64(), from.number())));
        WireReader.require(roster.joint ? roster.target > roster.generation : roster.target >= roster.generation,
                "generations out of order");
        WireReader.require(roster.members.stream().map(Member::node).toList()
                .equals(nodesOf(roster.voters, roster.incoming)), "members differ from the voters");
        return roster;
    }

    /** The order in which a roster lists its members. */
    public static List<Integer> nodesOf(List<Integer> voters, List<Integer> incoming) {
        return Stream.concat(voters.stream(), incoming.stream()).distinct().toList();
    }
}
