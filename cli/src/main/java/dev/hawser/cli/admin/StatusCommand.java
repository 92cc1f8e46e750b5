package dev.hawser.cli.admin;

import dev.hawser.admin.Clocks;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Finding;
import dev.hawser.directory.Build;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code status}. */
@Command(description = "Show the cluster's health, what is wrong, and what to do about it.")
public final class StatusCommand extends AdminCommand {
    @Option(names = "--nodes", description = "List every node, however many there are.")
    private boolean nodes;

    @Option(names = "--shards", description = "List every shard.")
    private boolean shards;

    @Option(names = "--check", description = "Exit with 1 unless the cluster is healthy.")
    private boolean check;

    @Override
    protected void run(Admin admin) {
        ClusterStatus status = admin.survey();
        List<Finding> clocks = status.level() < Build.FOURTH_LEVEL
                ? List.of()
                : Admin.await(Clocks.ask(admin.calls(), status.reports().keySet())).findings();
        StatusReport report = StatusReport.of(admin.profile().cluster(), status, clocks);
        if (report.health().equals("healthy") && !admin.evidence().isConfirmed()) {
            // Bad news may be one node's word. Good news may not.
            report = StatusReport.of(admin.profile().cluster(), admin.status(), clocks);
        }
        if (json()) {
            print(report, "");
        } else {
            StatusText.lines(report, nodes, shards).forEach(line -> printRow(line, line));
        }
        if (check && !report.health().equals("healthy")) {
            exitFailed();
        }
    }
}
