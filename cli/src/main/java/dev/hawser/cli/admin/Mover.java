package dev.hawser.cli.admin;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Names;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.placement.Planner;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.Topology;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Plans new placements from the latest directory, orders them and waits for them. */
record Mover(Admin admin, Waiting waiting, Terminal terminal) {
    /** Keeps an order well inside one entry's limit. */
    private static final int PLACES_PER_ORDER = 16_384;

    /** Returns the shards that were given new members or a new leader. */
    List<Integer> run(BiFunction<Topology, Set<Integer>, List<Change.Place>> planner) throws InterruptedException {
        ClusterStatus status = admin.status();
        List<Change.Place> plan = planner.apply(status.topology(), status.silent().keySet());
        List<Integer> passedOver = status.topology().active().stream().map(NodeSpec::id)
                .filter(status.silent()::containsKey).toList();
        if (!passedOver.isEmpty()) {
            terminal.note("hawser: no answer from " + Names.nodes(passedOver) + ", so no shard is moved there");
        }
        long index = 0;
        for (int from = 0; from < plan.size(); from += PLACES_PER_ORDER) {
            index = admin.order(plan.subList(from, Math.min(plan.size(), from + PLACES_PER_ORDER)));
        }
        List<Integer> shards = plan.stream().map(Change.Place::shard).toList();
        waiting.forMoves(admin, index, shards, terminal);
        return shards;
    }

    /**
     * The order by which a node leaves. Left to itself the directory would choose its successors without knowing which
     * nodes are down, and the move would wait for those.
     */
    static List<Change> departure(ClusterStatus status, int node, Change leave) {
        Set<Integer> down = status.silent().keySet();
        boolean othersAreUp = status.topology().active().stream().map(NodeSpec::id)
                .noneMatch(other -> other != node && down.contains(other));
        return othersAreUp
                ? List.of(leave)
                : Stream.<Change>concat(Planner.vacate(status.topology(), down, node).stream(), Stream.of(leave))
                        .toList();
    }

    static String summary(int shards, Waiting waiting) {
        return shards == 0
                ? "No shard needs to move."
                : (waiting.noWait ? "Moving " : "Moved ") + Names.count(shards, "shard") + ".";
    }
}
