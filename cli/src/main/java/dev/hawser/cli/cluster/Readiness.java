package dev.hawser.cli.cluster;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Names;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.HawserClient;
import dev.hawser.directory.Build;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Waits for a cluster, by asking its nodes how they are. */
public final class Readiness {
    /** How long a cluster that already takes writes is given to have every running node caught up too. */
    private static final Duration GRACE = Duration.ofSeconds(10);

    /** Says what is still awaited, or null if nothing is. */
    interface Condition {
        @Nullable
        String awaited(ClusterStatus status) throws IOException;
    }

    private Readiness() {}

    /**
     * Returns once every shard takes writes. {@code running} gives the nodes that should be answering. A cluster that has its
     * founder's orders raises its own level a moment after it first takes writes, and is given time for that too.
     */
    public static void awaitWritable(HawserClient client, Collection<Integer> running, boolean hasFirstOrders,
            Duration limit, Consumer<String> progress) throws IOException, InterruptedException {
        await(client, limit, progress, Readiness::unwritable);
        poll(client, GRACE, progress, status -> hasFirstOrders && status.level() == Build.FIRST_LEVEL
                ? "waiting for the cluster to raise its level"
                : behind(status, running));
    }

    static @Nullable String unwritable(ClusterStatus status) {
        long down = status.allShards().stream().filter(shard -> !shard.serving()).count();
        return down == 0 ? null : "waiting for " + down + " of " + status.allShards().size() + " shards";
    }

    static @Nullable String behind(ClusterStatus status, Collection<Integer> nodes) {
        List<Integer> behind = nodes.stream().filter(node -> status.topology().hasNode(node)
                && List.of("down", "catching_up").contains(status.state(node))).toList();
        return behind.isEmpty() ? unwritable(status) : "waiting for " + Names.nodes(behind) + " to catch up";
    }

    static void await(HawserClient client, Duration limit, Consumer<String> progress, Condition condition)
            throws IOException, InterruptedException {
        String awaited = poll(client, limit, progress, condition);
        if (awaited != null) {
            throw CliException.failed("after " + limit.toSeconds() + " s, still " + awaited);
        }
    }

    /** Returns null once the condition holds, and otherwise what is wrong at the end of the time. */
    private static @Nullable String poll(HawserClient client, Duration limit, Consumer<String> progress,
            Condition condition) throws IOException, InterruptedException {
        long deadline = System.nanoTime() + limit.toNanos();
        AdminClient admin = new AdminClient(client);
        ClusterStatus status = null;
        String awaited;
        do {
            try {
                status = (status == null ? admin.status() : admin.statusAfter(status.directory())).get();
                awaited = condition.awaited(status);
            } catch (ExecutionException e) {
                awaited = "waiting for an answer: " + Objects.requireNonNullElse(e.getCause(), e).getMessage();
            }
            if (awaited == null) {
                return null;
            }
            progress.accept(awaited);
            Thread.sleep(100 + (status == null ? 0 : 2L * status.reports().size()));
        } while (System.nanoTime() < deadline);
        return status == null
                ? awaited
                : awaited + status.findings().stream().findFirst()
                        .map(finding -> ". " + finding.what() + " " + finding.advice()).orElse("");
    }
}
