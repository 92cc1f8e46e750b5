package dev.hawser.node.http;

import dev.hawser.admin.NodeArchive;
import dev.hawser.admin.PositionLag;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.KeyRank;
import dev.hawser.engine.NodeReport;
import dev.hawser.engine.archive.ArchiveReport;
import dev.hawser.engine.loop.Counters;
import dev.hawser.node.runtime.Latencies;
import dev.hawser.node.runtime.NodeContext;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.pools.Pool;
import dev.hawser.pools.Pools;
import dev.hawser.pools.Resource;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.transport.Refusal;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One scrape, read from counters that the node keeps anyway. No label names a tenant, a stream or a shard. */
final class Metrics {
    private final MetricSnapshots.Builder all = MetricSnapshots.builder();

    private Metrics() {}

    static Response scrape(NodeContext node, NodeReport report, ArchiveReport archive, HttpApi api, long forwarded,
            @Nullable Instant ownExpiry) {
        Metrics metrics = new Metrics();
        metrics.work(node.engine().counters());
        metrics.latencies(node.latencies());
        metrics.rejections(node, report);
        metrics.replicas(report);
        metrics.health(node, report);
        metrics.certificates(node.keys().expiry(), ownExpiry);
        metrics.archive(node.archive().describe(archive));
        metrics.gauge("position_lag_seconds", "The longest that an event has waited for a position or group kept here.",
                (double) PositionLag.longest(node.lag().worst(false), true));
        metrics.gauge("position_possible_lag_seconds",
                "The longest that an event has waited which may be of a filtered position's feed.",
                (double) PositionLag.longest(node.lag().worst(false), false));
        metrics.pools(node.pools());
        metrics.http(api, forwarded);
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, metrics.all.build());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Response(200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray(), Map.of());
    }

    private void work(Counters counters) {
        for (Counters.Kind kind : Counters.Kind.values()) {
            String name = kind.name().toLowerCase(Locale.ROOT);
            counter(name, "Count of " + name.replace('_', ' ') + " on this node.", counters.get(kind));
        }
        // A misrouted request is passed on, not refused.
        counter("requests_refused", "Clients' requests that this node refused.",
                Stream.of(ErrorCode.values()).filter(code -> code != ErrorCode.MISROUTED)
                        .collect(Collectors.toMap(code -> Labels.of("code", code.code()), counters::refused)));
    }

    private void latencies(Latencies.OfNode of) {
        histogram("append_seconds", "From an append's arrival at its leader to its acknowledgement.", of.appends());
        histogram("read_seconds", "From a read's arrival at a replica to its page.", of.reads());
        histogram("sync_seconds", "Syncs of the log and its indexes.", of.syncs());
        histogram("loop_turn_seconds", "Turns of the engine's thread, during which every shard waits.", of.loopTurns());
    }

    private void rejections(NodeContext node, NodeReport report) {
        // Every reason is present from the start, so that an alert sees its first increase.
        counter("frames_rejected", "Peers' frames rejected.", Stream.of(Rejection.values()).collect(Collectors
                .toMap(reason -> Labels.of("reason", reason.code()), node.engine().counters().rejections()::total)));
        counter("frames_rejected_by_sender", "Peers' frames rejected, by the node that sent them.",
                report.rejected().stream().collect(Collectors.toMap(
                        each -> Labels.of("sender", String.valueOf(each.sender()), "reason", each.reason().code()),
                        NodeReport.Rejected::count)));
        counter("connections_refused", "Connections refused on the peer, client and HTTPS ports.", Stream
                .of(Refusal.values())
                .collect(Collectors.toMap(reason -> Labels.of("reason", reason.code()), node.refusals()::count)));
    }

    private void replicas(NodeReport report) {
        List<NodeReport.ReplicaReport> replicas = report.replicas();
        gauge("replicas", "Replicas on this node, the directory's included.", replicas.size());
        gauge("replicas_leading", "Replicas that lead and take appends.",
                (double) replicas.stream().filter(NodeReport.ReplicaReport::writable).count());
        gauge("replicas_leaderless", "Replicas that see no leader at work.",
                (double) replicas.stream().filter(replica -> replica.leader() == 0).count());
        gauge("replicas_catching_up", "Replicas that have yet to prove that they are current.",
                (double) replicas.stream().filter(replica -> replica.recoveryStatus() != RecoveryStatus.RECOVERED)
                        .count());
        gauge("entries_uncommitted", "Entries held here and not known to be committed.",
                (double) replicas.stream().mapToLong(replica -> replica.last() - replica.committed().index()).sum());
    }

    private void health(NodeContext node, NodeReport report) {
        gauge("node_id", "This node's id.", report.node());
        gauge("ready", "1 if /readyz passes.", Monitoring.whyNotReady(node, report) == null ? 1 : 0);
        gauge("client_port_reachable", "0 if most of this node's peers get no answer from its client port.",
                report.clientPortUnreachable() ? 0 : 1);
        gauge("health", "0 if this node is down, 1 if it only follows, 2 if it may lead, 3 if it is preferred.",
                switch (report.health().grade()) {
                    case DOWN -> 0;
                    case FOLLOWS_ONLY -> 1;
                    case MAY_LEAD -> 2;
                    case PREFERRED -> 3;
                });
        gauge("cpu_room", "The share of this node's cores that is idle, less that which is stolen.", report.room());
        gauge("peers_unreachable", "Nodes that share a shard with this one and are not heard.",
                report.unreachable().size());
        gauge("directory_version", "The version of this node's copy of the directory.",
                (double) report.directoryVersion());
        gauge("key_epoch", "The epoch of the key that this node signs with.", KeyRank.epoch(report.keyRank()));
        counter("alarms", "Alarms raised, with their repeats.", node.alarms().raised());
        gauge("alarms_active", "Alarms of the last five minutes whose cause is not known to be mended.",
                node.alarms().recent().size());
        gauge("disk_healthy", "0 if the disk is full or has failed.", report.diskTrouble().isEmpty() ? 1 : 0);
        gauge("log_damaged", "1 while some of the log is damaged, and not yet mended.", report.damaged() ? 1 : 0);
        gauge("disk_backlog_bytes", "Bytes written and not yet durable.",
                (double) node.engine().store().backlogBytes());
        File data = node.config().data().toFile();
        gauge("disk_free_bytes", "Free space on the data folder's file system.", (double) data.getUsableSpace());
        gauge("disk_size_bytes", "The size of the data folder's file system.", (double) data.getTotalSpace());
        Runtime runtime = Runtime.getRuntime();
        gauge("heap_used_bytes", "The process's Java heap in use.",
                (double) (runtime.totalMemory() - runtime.freeMemory()));
        gauge("heap_max_bytes", "The limit of the process's Java heap.", (double) runtime.maxMemory());
        counter("cpu_seconds", "The process's CPU time.",
                (double) ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1000);
    }

    private void certificates(Instant issued, @Nullable Instant own) {
        gauge("certificate_expiry_timestamp_seconds", "When the certificate that the cluster issued to this node ends.",
                (double) issued.getEpochSecond());
        gauge("https_certificate_expiry_timestamp_seconds", "When the certificate that HTTPS callers are shown ends.",
                (double) Objects.requireNonNullElse(own, issued).getEpochSecond());
    }

    private void archive(NodeArchive archive) {
        gauge("disk_days_left", "Days until the disk is full, at the rate of the last day.",
                Objects.requireNonNullElse(archive.daysLeft(), Double.POSITIVE_INFINITY));
        gauge("archive_healthy", "0 while this node cannot use the archive, or has found damage in it.",
                archive.trouble().isEmpty() ? 1 : 0);
        gauge("archive_lag_seconds", "The age of the oldest event that is not archived, in the shards led here.",
                (double) archive.shards().stream().mapToLong(NodeArchive.Shard::waitingMillis).max().orElse(0) / 1000);
        gauge("archive_lag_bytes", "About how much is committed and not archived, in the shards led here.",
                (double) archive.shards().stream().mapToLong(NodeArchive.Shard::waitingBytes).sum());
        gauge("archive_bytes", "What the archive holds of the shards led here.",
                (double) archive.shards().stream().mapToLong(NodeArchive.Shard::bytes).sum());
    }

    private void pools(Pools pools) {
        gauge("pool_capacity", "The size of each pool that callers share.", byPool(pools, Pool::capacity));
        gauge("pool_used", "How much of each pool is reserved.", byPool(pools, Pool::used));
        gauge("pool_largest_holding", "The most that one payer holds of each pool.",
                byPool(pools, Pool::largestHolding));
        counter("pool_refusals", "Reservations that each pool refused.", byPool(pools, Pool::refusals));
    }

    private static Map<Labels, Long> byPool(Pools pools, Function<Pool, Long> value) {
        return Stream.of(Resource.values())
                .collect(Collectors.toMap(each -> Labels.of("pool", each.code()), value.compose(pools::get)));
    }

    private void http(HttpApi api, long forwarded) {
        counter("http_responses", "HTTP responses sent.", api.responsesByStatus().entrySet().stream().collect(
                Collectors.toMap(each -> Labels.of("status", each.getKey().toString()),
                        each -> each.getValue().sum())));
        counter("http_forwarded", "Requests passed on for HTTP callers.", forwarded);
        gauge("http_connections", "Open HTTP connections.", (double) api.connections());
        gauge("http_event_streams", "Feeds being followed as server-sent events.",
                (double) api.pools().get(Resource.STREAMS).used());
    }

    private void counter(String name, String help, Number value) {
        counter(name, help, Map.of(Labels.EMPTY, value));
    }

    private void counter(String name, String help, Map<Labels, ? extends Number> values) {
        CounterSnapshot.Builder counter = CounterSnapshot.builder().name("hawser_" + name).help(help);
        values.forEach((labels, value) -> counter
                .dataPoint(CounterDataPointSnapshot.builder().labels(labels).value(value.doubleValue()).build()));
        all.metricSnapshot(counter.build());
    }

    private void histogram(String name, String help, Latencies latencies) {
        all.metricSnapshot(HistogramSnapshot.builder().name("hawser_" + name).help(help)
                .dataPoint(HistogramDataPointSnapshot.builder().sum(latencies.totalSeconds())
                        .classicHistogramBuckets(ClassicHistogramBuckets.of(Latencies.bounds(), latencies.counts()))
                        .build())
                .build());
    }

    private void gauge(String name, String help, double value) {
        gauge(name, help, Map.of(Labels.EMPTY, value));
    }

    private void gauge(String name, String help, Map<Labels, ? extends Number> values) {
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name("hawser_" + name).help(help);
        values.forEach((labels, value) -> gauge
                .dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(value.doubleValue()).build()));
        all.metricSnapshot(gauge.build());
    }
}
