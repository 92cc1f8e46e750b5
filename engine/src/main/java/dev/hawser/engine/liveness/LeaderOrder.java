package dev.hawser.engine.liveness;

import dev.hawser.consensus.Replica;
import dev.hawser.directory.topology.LeaderZones;
import dev.hawser.directory.topology.Topology;
import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.Configuration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The order in which a shard's members should lead it, for elections and hand-overs alike. It only steers timers:
 * members that disagree about it lose time, and nothing else.
 */
public final class LeaderOrder {
    /** The same on every node and in every set, so that sets which share nodes also share leaders. */
    private static final Comparator<Integer> BY_HASH = Comparator.comparingLong(LeaderOrder::hash);

    private final Loop loop;
    private final FailureDetector view;
    private final Comparator<Integer> bestFirst;

    public LeaderOrder(Loop loop, FailureDetector view) {
        this.loop = loop;
        this.view = view;
        bestFirst = Comparator.comparing(node -> view.health(node).standing(), Comparator.reverseOrder());
    }

    /** The voters that are staying, whatever their health. The first is the shard's home. */
    public List<Integer> usual(Replica replica) {
        Configuration configuration = replica.log().configuration();
        return byZone(
                usual(replica.shard(), configuration.joint() ? configuration.incoming() : configuration.voters()));
    }

    /** The place of a node's zone among those that the operator prefers. 0 is the best, and all have it if none is. */
    public int zoneRank(int node) {
        Topology topology = loop.directory.topology();
        LeaderZones zones = loop.directory.leaderZones();
        return topology.hasNode(node) ? zones.rank(topology.node(node).spec().zone()) : zones.names().size();
    }

    private List<Integer> byZone(List<Integer> members) {
        return loop.directory.leaderZones().names().isEmpty()
                ? members
                : members.stream().sorted(Comparator.comparingInt(this::zoneRank)).toList();
    }

    /** The same members, with the fitter first. */
    public List<Integer> byHealth(List<Integer> members) {
        return members.stream().sorted(bestFirst).toList();
    }

    /** Every voter, in the order in which they stand. */
    List<Integer> succession(Replica replica) {
        Configuration configuration = replica.log().configuration();
        return byHealth(
                configuration.joint() ? Configuration.nodesOf(usual(replica), configuration.voters()) : usual(replica));
    }

    private int leadersWanted(List<Integer> members) {
        int leaders = 1;
        for (int node : members) {
            Heartbeat heartbeat = view.of(node);
            leaders = Math.max(leaders, heartbeat == null ? 0 : heartbeat.leadersWanted());
        }
        return leaders;
    }

    /** @param members in the directory's order for this shard, which holds when every member is to lead */
    private List<Integer> usual(int shard, List<Integer> members) {
        int leaders = leadersWanted(members);
        if (leaders >= members.size() || shard == Shards.DIRECTORY) {
            return members;
        }
        List<Integer> ranked = byZone(members.stream().sorted(BY_HASH).toList());
        List<Integer> order = new ArrayList<>(members);
        order.retainAll(ranked.subList(0, leaders));
        // A leader's shards all pass to the same spare member, so a failure neither adds leaders nor burdens the others.
        order.addAll(1, ranked.subList(leaders, ranked.size()));
        return order;
    }

    /** SplitMix64's finaliser. Ids often follow the zones, and this spreads the sets' leaders over them. */
    private static long hash(int node) {
        long bits = node * 0x9e3779b97f4a7c15L;
        bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
        bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
        return bits ^ (bits >>> 31);
    }
}
