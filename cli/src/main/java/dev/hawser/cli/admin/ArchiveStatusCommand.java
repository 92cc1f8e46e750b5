package dev.hawser.cli.admin;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.hawser.admin.ArchiveSummary;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Names;
import dev.hawser.admin.NodeArchive;
import dev.hawser.cli.archive.ArchiveLine;
import dev.hawser.cli.archive.Sizes;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Table;
import dev.hawser.protocol.archive.ArchiveLocation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code archive status}. */
@Command(description = "Show the archive's size and lag, and each node's days of disk left.")
public final class ArchiveStatusCommand extends AdminCommand {
    record Report(@JsonUnwrapped ArchiveLine archive, long directoryVersion, long directoryArchived,
            List<NodeRow> nodes, List<ShardRow> shards) {}

    record NodeRow(int id, long freeBytes, long bytesPerDay, @Nullable Double daysOfDiskLeft,
            @Nullable String trouble) {}

    record ShardRow(int id, long commit, long archived, long trimmed, long bytes, long lagBytes, long lagSeconds) {}

    private static final int MOST_NODES = 20;

    @Option(names = "--shards", description = "List every shard.")
    private boolean shards;

    static ArchiveLocation requireLocation(ClusterStatus status) {
        ArchiveLocation location = ArchiveSummary.of(status).location();
        if (location == null) {
            throw CliException.failed("the cluster has no archive; `hawser archive set URL` gives it one");
        }
        return location;
    }

    @Override
    protected void run(Admin admin) {
        ClusterStatus status = admin.survey();
        ArchiveSummary archive = ArchiveSummary.of(status);
        Report report = new Report(ArchiveLine.of(archive), status.directory().version(), archive.directoryVersion(),
                archive.nodes().entrySet().stream().map(each -> row(each.getKey(), each.getValue())).toList(),
                rows(status, archive));
        if (json()) {
            print(report, "");
            return;
        }
        List<String> lines = new ArrayList<>(List.of(report.archive.text()));
        if (!status.silent().isEmpty()) {
            lines.add("No answer from " + Names.nodes(status.silent().keySet()) + ".");
        }
        // Those in trouble first, and then the fullest.
        lines.addAll(Table.of("NODE FREE A-DAY DAYS-LEFT TROUBLE", report.nodes.stream()
                .sorted(Comparator.comparing((NodeRow node) -> node.trouble == null).thenComparing(
                        NodeRow::daysOfDiskLeft, Comparator.nullsLast(Comparator.naturalOrder())))
                .limit(MOST_NODES).sorted(Comparator.comparingInt(NodeRow::id))
                .map(node -> List.<Object>of(node.id, Sizes.of(node.freeBytes), Sizes.of(node.bytesPerDay),
                        ArchiveLine.text(node.daysOfDiskLeft), Objects.toString(node.trouble, "-")))
                .toList()));
        if (shards) {
            lines.addAll(Table.of("SHARD COMMIT ARCHIVED TRIMMED SIZE LAG",
                    report.shards.stream()
                            .map(shard -> List.<Object>of(shard.id, shard.commit, shard.archived, shard.trimmed,
                                    Sizes.of(shard.bytes), shard.lagSeconds + " s"))
                            .toList()));
        }
        lines.forEach(line -> printRow(line, line));
    }

    private static NodeRow row(int id, NodeArchive node) {
        return new NodeRow(id, node.freeBytes(), node.bytesPerDay(), ArchiveLine.days(node),
                node.trouble().isEmpty() ? null : node.trouble());
    }

    private static List<ShardRow> rows(ClusterStatus status, ArchiveSummary archive) {
        return archive.shards().values().stream()
                .map(each -> new ShardRow(each.shard(), status.shard(each.shard()).commit(), each.archived(),
                        each.trimmed(),
                        each.bytes(), each.waitingBytes(),
                        Math.ceilDiv(each.waitingMillis(), 1000)))
                .toList();
    }
}
