package dev.hawser.directory.placement;

import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.protocol.Shards;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * Finds new members for the shards of a node that is leaving. Every node runs this while it applies a record, so its
 * choices are part of the log's format: changing them changes what an existing log means.
 */
final class Replacement {
    private Replacement() {}

    /**
     * Plans for a node that is no longer active in the layout. A node that is down gets only seats that no other can take.
     *
     * @param mayShrink whether a shard gives the node up even when nobody can take its seat
     */
    static List<Change.Place> plan(Layout layout, int leaving, IntPredicate mayShrink) {
        List<NodeSpec> all = layout.topology.active();
        if (layout.active.size() < all.size()) {
            reseat(layout, leaving, _ -> false);
            all.forEach(node -> layout.active.add(node.id()));
        }
        reseat(layout, leaving, mayShrink);
        return layout.changes();
    }

    private static void reseat(Layout layout, int leaving, IntPredicate mayShrink) {
        for (int shard = Shards.DIRECTORY; shard < layout.topology.shardCount(); shard++) {
            if (!layout.voters(shard).contains(leaving)) {
                continue;
            }
            List<Integer> before = layout.voters(shard);
            List<Integer> members = Layout.without(before, leaving);
            if (!seatOneMore(layout, shard, members) && (!mayShrink.test(shard) || members.isEmpty())) {
                continue;
            }
            if (before.getFirst() == leaving) {
                handOver(layout, members, before);
            }
            layout.set(shard, members);
        }
    }

    /** Adds the best active node that the zones allow, if there is one. The limit on peers yields if it must. */
    static boolean seatOneMore(Layout layout, int shard, List<Integer> members) {
        Optional<Integer> best = layout.active.stream().filter(node -> layout.admits(shard, members, node))
                .min(Comparator.<Integer>comparingDouble(node -> layout.load(node) + layout.linkCost(members, node))
                        .thenComparingDouble(node -> -layout.sharedWith(members, node))
                        .thenComparingDouble(layout::load));
        best.ifPresent(members::add);
        return best.isPresent();
    }

    /** Puts first the member that leads least, of those that already hold the data. */
    private static void handOver(Layout layout, List<Integer> members, List<Integer> before) {
        members.stream().filter(node -> before.contains(node) && layout.active.contains(node))
                .min(Comparator.comparingDouble(layout::leading)).ifPresent(heir -> {
                    members.remove(/* element */ heir);
                    members.addFirst(heir);
                });
    }
}
