package dev.hawser.lab.torture.rig;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.ReplicaStatus;
import dev.hawser.admin.ShardStatus;
import dev.hawser.cli.admin.Admin;
import dev.hawser.cli.support.CliException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Waits for a cluster to be whole: every member answers, every replica is recovered, and nothing is on the move. */
public final class Health {
    private static final Duration PAUSE = Duration.ofMillis(100);

    private Health() {}

    /** Returns null once it is, and otherwise what is still wrong at the end of the time. */
    public static @Nullable String await(Admin admin, Duration limit) throws InterruptedException {
        long deadline = System.nanoTime() + limit.toNanos();
        while (true) {
            String wrong;
            long asked = System.nanoTime();
            try {
                wrong = wrong(admin.survey());
            } catch (CliException e) {
                wrong = e.getMessage();
            }
            if (wrong == null || System.nanoTime() > deadline) {
                return wrong;
            }
            Thread.sleep(PAUSE.plusNanos(Math.min(System.nanoTime() - asked, TimeUnit.SECONDS.toNanos(1))));
        }
    }

    private static @Nullable String wrong(ClusterStatus status) {
        if (!status.silent().isEmpty()) {
            return "nodes do not answer: " + status.silent();
        }
        List<ShardStatus> unwell = status.allShards().stream().filter(shard -> !isWhole(shard)).toList();
        return unwell.isEmpty()
                ? null
                : unwell.size() + " shards are not whole, such as " + describe(unwell.getFirst());
    }

    private static boolean isWhole(ShardStatus shard) {
        return shard.serving() && !shard.placement().moving() && shard.placement().current().stream().allMatch(node -> {
            ReplicaStatus replica = shard.replicas().get(node);
            return replica != null && replica.isRecovered();
        });
    }

    private static String describe(ShardStatus shard) {
        return "shard " + shard.id() + " on " + shard.placement().current() + ", ordered to "
                + shard.placement().target() + ":" + shard.replicas().entrySet().stream()
                        .map(each -> " node %d %s (leader %d, term %d, commit %d of %d, generation %d)".formatted(
                                each.getKey(), each.getValue().recoveryStatus(), each.getValue().leader(),
                                each.getValue().term(), each.getValue().commit(), each.getValue().last(),
                                each.getValue().configuration().generation()))
                        .collect(Collectors.joining(";"));
    }
}
