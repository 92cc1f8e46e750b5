package dev.hawser.cli.admin;

import dev.hawser.admin.ArchiveSummary;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.CopyProgress;
import dev.hawser.admin.Finding;
import dev.hawser.admin.NodeFitness;
import dev.hawser.admin.NodeStatus;
import dev.hawser.admin.PositionLag;
import dev.hawser.admin.ShardStatus;
import dev.hawser.api.KeyRank;
import dev.hawser.cli.archive.ArchiveLine;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.Placement;
import dev.hawser.protocol.Shards;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What {@code status --json} prints. Scripts rely on these names. */
record StatusReport(String cluster, String health, List<Advice> findings, long directoryVersion, int authority,
        int authorityFloor, int tenants, List<NodeRow> nodes, ShardRow directory, List<ShardRow> shards, int level,
        Copying copying, ArchiveLine archive, List<String> preferLeaders, long positionLagSeconds,
        long positionPossibleLagSeconds) {
    record Advice(String level, String what, String advice) {}

    /** {@code keyEpoch} is that of the key in use, or for a node that did not answer the lowest not retired. */
    record NodeRow(int id, String zone, String state, int keyEpoch, Map<String, Long> rejected,
            Map<Integer, Map<String, Long>> rejectedFrom, String address, int replicas, int leads,
            @Nullable Long directoryVersion,
            List<String> alarms, @Nullable String error, @Nullable String version, @Nullable Integer newestLevel,
            @Nullable NodeFitness health) {}

    record Copying(long entriesLeft, @Nullable Long secondsLeft) {}

    record ShardRow(int id, @Nullable Integer leader, long term, List<Integer> members, boolean serving, long commit,
            @Nullable List<Integer> movingTo) {}

    static StatusReport of(String cluster, ClusterStatus status) {
        return of(cluster, status, List.of());
    }

    static StatusReport of(String cluster, ClusterStatus status, List<Finding> notes) {
        List<Finding> findings = Stream.concat(status.findings().stream(), notes.stream()).toList();
        String health = switch (findings.isEmpty() ? Finding.Level.NOTE : findings.getFirst().level()) {
            case DOWN -> "unavailable";
            case WARNING -> "degraded";
            case NOTE -> "healthy";
        };
        int[] replicas = new int[status.topology().nodes().size() + 1];
        int[] leads = new int[replicas.length];
        for (ShardStatus shard : status.shards()) {
            shard.placement().hosts().forEach(node -> replicas[node]++);
            leads[shard.leader() < leads.length ? shard.leader() : 0]++;
        }
        List<PositionLag> lags = PositionLag.of(status.reports().values());
        CopyProgress left = CopyProgress.of(status);
        return new StatusReport(cluster, health,
                findings.stream().map(each -> new Advice(each.level().name().toLowerCase(Locale.ROOT), each.what(),
                        each.advice())).toList(),
                status.directory().version(), status.topology().authorities().size() - 1,
                status.topology().authorityFloor(), status.directory().tenants(),
                status.topology().nodes().stream()
                        .map(node -> row(status, node, replicas[node.id()], leads[node.id()])).toList(),
                row(status.shard(Shards.DIRECTORY)), status.shards().stream().map(StatusReport::row).toList(),
                status.level(),
                new Copying(left.entries(), left.seconds().isPresent() ? left.seconds().getAsLong() : null),
                ArchiveLine.of(ArchiveSummary.of(status)), status.directory().leaderZones().names(),
                PositionLag.longest(lags, true), PositionLag.longest(lags, false));
    }

    private static NodeRow row(ClusterStatus status, NodeEntry node, int replicas, int leads) {
        NodeStatus report = status.reports().get(node.id());
        NodeSpec spec = node.spec();
        String state = status.state(node.id());
        if (report == null) {
            return new NodeRow(node.id(), spec.zone(), state, node.removed() ? 0 : KeyRank.epoch(node.keyFloor()),
                    Map.of(), Map.of(), spec.client(), replicas, leads, null, List.of(),
                    status.silent().get(node.id()), null, null, null);
        }
        return new NodeRow(node.id(), spec.zone(), state, KeyRank.epoch(report.keyRank()), report.rejected(),
                report.rejectedFrom(), spec.client(), replicas, leads, report.directoryVersion(), report.alarms(), null,
                report.version().release(), report.version().newestLevel(), report.fitness());
    }

    private static ShardRow row(ShardStatus shard) {
        Placement placement = shard.placement();
        return new ShardRow(shard.id(), shard.leader() == 0 ? null : shard.leader(), shard.term(),
                shard.members().stream().sorted().toList(), shard.serving(), shard.commit(),
                placement.moving() ? placement.target().stream().sorted().toList() : null);
    }
}
