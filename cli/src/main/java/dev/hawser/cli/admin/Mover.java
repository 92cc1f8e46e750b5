package dev.hawser.cli.admin;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Names;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.placement.Planner;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Plans new placements from the latest directory, orders them and waits for them. */
record Mover(Admin admin, Waiting waiting, Terminal terminal) {
    /** Keeps an order well inside one entry's limit. */
    static final int PLACES_PER_ORDER = 16_384;

    /** Returns the shards that were given new members or a new leader. */
    List<Integer> run(BiFunction<Topology, Set<Integer>, List<Change.Place>> planner) throws InterruptedException {
        List<Change.Place> plan = new ArrayList<>();
        Judgement<Change.Place> part = Judgement.order(admin, status -> {
            plan.clear();
            plan.addAll(planner.apply(status.topology(), status.unfitForMoves()));
            return batch(plan, 0);
        });
        List<Integer> passedOver = part.status().topology().active().stream().map(NodeSpec::id)
                .filter(part.status().unfitForMoves()::contains).toList();
        if (!passedOver.isEmpty()) {
            terminal.note("hawser: no shard is moved to " + Names.nodes(passedOver) + "; `hawser status` says why");
        }
        for (int from = PLACES_PER_ORDER; from < plan.size(); from += PLACES_PER_ORDER) {
            List<Change.Place> more = batch(plan, from);
            part = Judgement.order(admin, _ -> more);
        }
        List<Integer> shards = plan.stream().map(Change.Place::shard).toList();
        waiting.forMoves(admin, part.index(), shards, terminal);
        return shards;
    }

    private static List<Change.Place> batch(List<Change.Place> plan, int from) {
        return plan.stream().skip(from).limit(PLACES_PER_ORDER).toList();
    }

    /** Left to itself the directory would choose a leaving node's successors without knowing which nodes are down. */
    static List<Change.Place> successors(ClusterStatus status, int node) {
        return Planner.vacate(status.topology(), status.unfitForMoves(), node);
    }

    /** The order by which a node leaves. At any level it is refused if one of its shards was ordered elsewhere first. */
    static List<Change> departure(List<Change.Place> successors, Change leave) {
        return Stream.concat(successors.stream(), Stream.of(leave)).toList();
    }

    static String summary(int shards, Waiting waiting) {
        return shards == 0
                ? "No shard needs to move."
                : (waiting.noWait ? "Moving " : "Moved ") + Names.count(shards, "shard") + ".";
    }
}
