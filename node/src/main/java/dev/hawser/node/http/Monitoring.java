package dev.hawser.node.http;

import dev.hawser.api.ErrorCode;
import dev.hawser.engine.NodeReport;
import dev.hawser.node.runtime.NodeContext;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** {@code /metrics} and {@code /readyz}. Anyone may ask, so both answer from results that are at most a second old. */
final class Monitoring {
    private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long PATIENCE_SECONDS = 3;

    private final NodeContext node;
    private final Recent<NodeReport> report;
    private final Recent<Response> metrics;

    Monitoring(NodeContext node, HttpApi api, LongSupplier forwarded, Supplier<@Nullable Instant> ownExpiry) {
        this.node = node;
        report = new Recent<>(() -> node.engine().report().orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
                .exceptionallyCompose(_ -> CompletableFuture.failedFuture(Problem.of(ErrorCode.UNAVAILABLE,
                        "the node's engine is stuck, or has stopped after a disk failure; see its log"))));
        metrics = new Recent<>(() -> report.get().thenCombineAsync(
                node.engine().archiveReport().orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS),
                (latest, archive) -> Metrics.scrape(node, latest, archive, api, forwarded.getAsLong(), ownExpiry.get()),
                node.threads().offload(true)));
    }

    CompletableFuture<Response> metrics() {
        return metrics.get();
    }

    CompletableFuture<Response> readiness(HttpCall call) {
        return report.get().thenApplyAsync(latest -> {
            Problem problem = whyNotReady(node, latest);
            if (problem != null) {
                throw problem;
            }
            return Response.text("ready\n");
        }, call.loop());
    }

    static @Nullable Problem whyNotReady(NodeContext node, NodeReport report) {
        if (!report.diskTrouble().isEmpty()) {
            return Problem.of(ErrorCode.DISK_FULL, "this node's disk is full or has failed; see its log");
        }
        if (report.clientPortUnreachable()) {
            return Problem.of(ErrorCode.UNAVAILABLE,
                    "this node's client port does not answer at the address that clients are given; see `hawser status`");
        }
        if (!report.ready()) {
            return Problem.of(ErrorCode.BEHIND, "this node has not caught up since it started; see `hawser status`");
        }
        if (!node.trustTrouble().isEmpty()) {
            return Problem.of(ErrorCode.UNAVAILABLE, "this node forwards no requests; see `hawser status`");
        }
        // One shard's outage must not take all its nodes out of a load balancer; being cut off from most should.
        long leaderless = report.replicas().stream().filter(replica -> replica.leader() == 0).count();
        return 2 * leaderless > report.replicas().size()
                ? Problem.of(ErrorCode.UNAVAILABLE, "most of this node's replicas see no leader; see `hawser status`")
                : null;
    }

    private static final class Recent<T> {
        private final Supplier<CompletableFuture<T>> source;
        private @Nullable CompletableFuture<T> latest;
        private long askedAt;

        Recent(Supplier<CompletableFuture<T>> source) {
            this.source = source;
        }

        synchronized CompletableFuture<T> get() {
            if (latest == null || (latest.isDone() && System.nanoTime() - askedAt > FRESH_NANOS)) {
                askedAt = System.nanoTime();
                latest = source.get();
            }
            return latest;
        }
    }
}
