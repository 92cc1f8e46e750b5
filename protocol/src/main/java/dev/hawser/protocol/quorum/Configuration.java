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
 * @param incoming the nodes of {@code target}: learners until the configuration is {@code joint}
 * @param members every voter and incoming node
 */
public record Configuration(int generation, List<Integer> voters, int target, List<Integer> incoming, boolean joint,
        List<Member> members) {
    /**
     * One node's seat.
     *
     * @param incarnationId the incarnation that holds the seat, or 0 before any is admitted
     * @param keyFloor the lowest key rank that may seal or vote from here on
     */
    public record Member(int node, long incarnationId, long keyFloor) {}

    /** The configuration before a shard's first entry. */
    public static Configuration founding(List<Integer> voters) {
        return new Configuration(0, voters, 0, voters, false,
                voters.stream().map(node -> new Member(node, 0, 0)).toList());
    }

    public @Nullable Member member(int node) {
        for (Member member : members) {
            if (member.node == node) {
                return member;
            }
        }
        return null;
    }

    public boolean seats(int node, long incarnationId) {
        Member member = member(node);
        return member != null && member.incarnationId == incarnationId;
    }

    /** Whether the seal's key is a member's, and is not retired here. */
    public boolean honours(Seal seal) {
        Member member = member(seal.node());
        return member != null && seal.signer().rank() >= member.keyFloor;
    }

    public boolean isMoving() {
        return target != generation;
    }

    public boolean isVoter(int node) {
        return voters.contains(node) || (joint && incoming.contains(node));
    }

    /**
     * Whether those who must store the next move could be a minority of a later generation, and so all have old disks. An
     * operator can move a shard to five members whatever the cluster's setting.
     */
    public boolean hasFewVoters(int replicasSetting) {
        return 2 * ((joint ? incoming : voters).size() / 2 + 1) < Math.max(5, replicasSetting);
    }

    public Electorate electorate() {
        return new Electorate(generation, joint ? target : generation);
    }

    public Configuration withMembers(List<Member> changed) {
        return new Configuration(generation, voters, target, incoming, joint, changed);
    }

    public void write(WireWriter out) {
        out.number(generation).numbers(voters).number(target).numbers(incoming).bool(joint)
                .list(members,
                        (member, to) -> to.number(member.node).i64(member.incarnationId).number(member.keyFloor));
    }

    public static Configuration read(WireReader in) {
        int most = Shards.MAX_MEMBERS;
        Configuration configuration = new Configuration(in.smallNumber(), in.numbers(most), in.smallNumber(),
                in.numbers(most), in.bool(),
                in.list(2 * most, from -> new Member(from.smallNumber(), from.i64(), from.number())));
        WireReader.require(
                configuration.joint
                        ? configuration.target > configuration.generation
                        : configuration.target >= configuration.generation,
                "generations out of order");
        WireReader.require(configuration.members.stream().map(Member::node).toList()
                .equals(nodesOf(configuration.voters, configuration.incoming)), "members differ from the voters");
        return configuration;
    }

    /** The order in which a configuration lists its members. */
    public static List<Integer> nodesOf(List<Integer> voters, List<Integer> incoming) {
        return Stream.concat(voters.stream(), incoming.stream()).distinct().toList();
    }
}
