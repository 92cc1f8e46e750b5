package dev.hawser.cli.admin;

import dev.hawser.admin.Names;
import dev.hawser.directory.placement.Planner;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code shards move}. */
@Command(description = "Move shards to other replica sets, all at once. If every node holds every shard, their leaders change.")
public final class ShardsMove extends AdminCommand {
    record Moved(int moved, List<Integer> shards, boolean finished) {}

    @Option(names = "--count", paramLabel = "K", required = true, description = "How many shards.")
    private int count;

    @Option(names = "--first", paramLabel = "SHARD", description = "The shard to count from (default: one at random).")
    private @Nullable Integer first;

    @Mixin
    private Waiting waiting = new Waiting();

    @Override
    protected void checkUsage() {
        requireUsage(count >= 1, "--count must be at least 1");
    }

    @Override
    protected void run(Admin admin) throws InterruptedException {
        List<Integer> shards = new Mover(admin, waiting, terminal()).run((topology, down) -> {
            int all = topology.shardCount();
            requireUsage(count <= all, "the cluster has only " + Names.count(all, "shard"));
            requireUsage(first == null || (first >= 0 && first < all), "--first is from 0 to " + (all - 1));
            return Planner.move(topology, down, count,
                    first == null ? ThreadLocalRandom.current().nextInt(all) : first);
        });
        print(new Moved(shards.size(), shards, !waiting.noWait), Mover.summary(shards.size(), waiting));
    }
}
