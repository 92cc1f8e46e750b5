package dev.hawser.cli.admin;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Names;
import dev.hawser.directory.placement.Planner;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.Topology;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntToDoubleFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code shards rebalance}. */
@Command(description = "Measure each shard's load, then even out replicas and leaders within the zone rule.")
public final class ShardsRebalance extends AdminCommand {
    /** Even an idle shard takes disk, and may be busy tomorrow, so it counts for this share of the mean. */
    private static final double IDLE_SHARE = 0.25;
    /** Added to each shard's count, so that a trickle of appends is not mistaken for a pattern. */
    private static final double NOISE_ENTRIES = 20;

    @Option(names = "--measure", paramLabel = "SECONDS", defaultValue = "5", description = "How long to measure for (default: ${DEFAULT-VALUE}). With 0, all shards count the same.")
    private int seconds;

    @Option(names = "--leaders-only", description = "Move only leadership, which copies no data.")
    private boolean leadersOnly;

    @Option(names = "--dry-run", description = "Print the plan and change nothing.")
    private boolean dryRun;

    @Mixin
    private Waiting waiting = new Waiting();

    @Override
    protected void checkUsage() {
        requireUsage(seconds >= 0, "--measure cannot be negative");
    }

    @Override
    protected void run(Admin admin) throws InterruptedException {
        IntToDoubleFunction load = seconds == 0 ? _ -> 1 : measure(admin);
        BiFunction<Topology, Set<Integer>, List<Change.Place>> planner = (topology, down) -> leadersOnly
                ? Planner.rebalanceLeaders(topology, down, load)
                : Planner.rebalance(topology, down, load);
        if (dryRun) {
            ClusterStatus status = admin.status();
            List<Change.Place> plan = planner.apply(status.topology(), status.unfitForMoves());
            plan.forEach(place -> printRow(place, place.summary()));
            say(Names.count(plan.size(), "shard") + " would move.");
            return;
        }
        List<Integer> shards = new Mover(admin, waiting, terminal()).run(planner, _ -> true);
        print(new ShardsMove.Moved(shards.size(), shards, !waiting.noWait), Mover.summary(shards.size(), waiting));
    }

    /** A shard's load is how far its commit advances, which no restart or change of leader resets. */
    private IntToDoubleFunction measure(Admin admin) throws InterruptedException {
        ClusterStatus before = admin.status();
        terminal().progress("measuring load for " + seconds + " s");
        Thread.sleep(Duration.ofSeconds(seconds));
        ClusterStatus after = admin.status();
        IntToDoubleFunction entries = shard -> before.shard(shard).serving()
                ? (double) Math.max(0, after.shard(shard).commit() - before.shard(shard).commit())
                : 0;
        double mean = after.topology().shards().mapToDouble(entries).average().orElse(0);
        return shard -> entries.applyAsDouble(shard) + Math.max(NOISE_ENTRIES, IDLE_SHARE * mean);
    }
}
