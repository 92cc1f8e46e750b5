package dev.hawser.consensus;

import dev.hawser.protocol.Shards;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The order in which a shard's members should lead it. A replica set has as few leaders as its members ask for, since
 * each one costs every member a signature, a sync and a round of acks for each flush. The order only steers timers:
 * members that disagree about it lose time, and nothing else. journal/few-leaders.md has the measurements.
 */
final class LeaderOrder {
    /** The same on every node and in every set, so that sets which share nodes also share leaders. */
    private static final Comparator<Integer> BY_HASH = Comparator.comparingLong(LeaderOrder::hash);

    private LeaderOrder() {}

    /** @param members in the directory's order for this shard, which holds when every member is to lead */
    static List<Integer> of(int shard, List<Integer> members, Peers peers) {
        int leaders = 1;
        for (int node : members) {
            leaders = Math.max(leaders, peers.leadersWanted(node));
        }
        if (leaders >= members.size() || shard == Shards.DIRECTORY) {
            return members;
        }
        List<Integer> ranked = members.stream().sorted(BY_HASH).toList();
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
