package dev.hawser.cli.admin;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Names;
import dev.hawser.admin.ShardStatus;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.placement.Planner;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.Placement;
import dev.hawser.directory.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Plans new placements from the latest directory, orders them and waits for them. */
record Mover(Admin admin, Waiting waiting, Terminal terminal) {
    /** Keeps an order well inside one entry's limit. */
    static final int PLACES_PER_ORDER = 16_384;
    private static final int PLACE_BYTES = 32;

    /** Returns the shards that were given new members or a new leader. */
    List<Integer> run(BiFunction<Topology, Set<Integer>, List<Change.Place>> planner) throws InterruptedException {
        return run(planner, _ -> false);
    }

    /** Also waits for the moves under way that are {@code adopted}, such as an earlier run's, which no plan repeats. */
    List<Integer> run(BiFunction<Topology, Set<Integer>, List<Change.Place>> planner, Predicate<Placement> adopted)
            throws InterruptedException {
        List<Change.Place> plan = new ArrayList<>();
        List<Change> changes = new ArrayList<>();
        Growth growth = new Growth(admin);
        Judgement<Change> first = Judgement.order(admin, status -> {
            plan.clear();
            plan.addAll(planner.apply(status.topology(), status.unfitForMoves()));
            changes.clear();
            changes.addAll(growth.keysFor(status, plan));
            changes.addAll(plan);
            return batch(changes, 0);
        });
        List<Integer> passedOver = first.status().topology().active().stream().map(NodeSpec::id)
                .filter(first.status().unfitForMoves()::contains).toList();
        if (!passedOver.isEmpty()) {
            terminal.note("hawser: no shard is moved to " + Names.nodes(passedOver) + "; `hawser status` says why");
        }
        List<ShardStatus> earlier = first.status().allShards().stream()
                .filter(shard -> shard.placement().moving() && adopted.test(shard.placement())).toList();
        long index = earlier.stream().mapToLong(shard -> shard.placement().generations().getLast().orderedAt())
                .reduce(first.index(), Math::max);
        for (int from = first.changes().size(); from < changes.size();) {
            List<Change> more = batch(changes, from);
            index = Judgement.order(admin, _ -> more).index();
            from += more.size();
        }
        List<Integer> shards = Stream
                .concat(plan.stream().map(Change.Place::shard), earlier.stream().map(ShardStatus::id)).distinct()
                .toList();
        try {
            waiting.forMoves(admin, index, shards, terminal);
        } catch (CliException unfinished) {
            Growth.remind(changes, terminal);
            throw unfinished;
        }
        growth.finish(changes, earlier.stream().map(ShardStatus::placement).toList(), waiting, terminal);
        return shards;
    }

    private static List<Change> batch(List<Change> changes, int from) {
        int end = from;
        for (int places = 0; end < changes.size() && places < PLACES_PER_ORDER; end++) {
            places += changes.get(end) instanceof Change.IssueKey issue ? issue.key().encode().length / PLACE_BYTES : 1;
        }
        return List.copyOf(changes.subList(from, end));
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
