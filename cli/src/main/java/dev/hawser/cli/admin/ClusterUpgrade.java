package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.Answers;
import dev.hawser.admin.ArchiveSummary;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Names;
import dev.hawser.cli.support.CliException;
import dev.hawser.directory.placement.RosterEntries;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.directory.topology.Roster;
import dev.hawser.protocol.crypto.Seal;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

/** {@code cluster upgrade}. */
@Command(description = "Raise the cluster's level to the highest that every node knows. Older releases then no longer run in it.")
public final class ClusterUpgrade extends AdminCommand {
    record Upgraded(int level, int previousLevel) {}

    @Override
    protected void run(Admin admin) throws InterruptedException {
        ClusterStatus status = admin.status();
        admin.secrets().addToRoster(admin.cluster(),
                Roster.of(status.topology(), RosterEntries.appliedIn(list(admin, AdminClient::audit))));
        Optional.ofNullable(ArchiveSummary.of(status).location())
                .ifPresent(place -> admin.secrets().noteArchive(admin.cluster(), place));
        int level = status.level();
        IntSummaryStatistics known = status.reports().values().stream()
                .mapToInt(report -> report.version().newestLevel()).summaryStatistics();
        if (known.getCount() > 0 && known.getMax() <= level) {
            print(new Upgraded(level, level),
                    "The cluster is already at level " + level + ", the highest that its nodes know."
                            + (status.silent().isEmpty()
                                    ? ""
                                    : " Not answering: " + Names.nodes(status.silent().keySet()) + "."));
            return;
        }

        Map<Integer, String> unable = new TreeMap<>();
        status.silent().forEach((node, why) -> unable.put(node, "does not answer (" + why + ")"));
        status.reports().forEach((node, report) -> {
            if (report.version().newestLevel() <= level) {
                unable.put(node, "runs " + report.version().release() + ", which knows no higher level");
            }
        });
        requireNone(unable, level);

        int target = known.getMin();
        admin.awaitSpread(Admin.applied(admin.submit(Admin.draft(List.of()), order -> {
            Answers<Seal> consents = Admin.await(admin.calls().consents(status.reports().keySet(), order.id(), target));
            consents.failed()
                    .forEach((node, why) -> unable.put(node, "does not confirm level " + target + " (" + why + ")"));
            requireNone(unable, level);
            return new SignedCommand(order.id(), order.actor(), order.timeMillis(),
                    List.of(new Change.RaiseLevel(target, List.copyOf(consents.given().values()))));
        })).index());
        print(new Upgraded(target, level), "Raised the cluster from level " + level + " to level " + target + ".");
    }

    /** Nodes with the same reason are named together, since most of a large cluster may have one. */
    private static void requireNone(Map<Integer, String> unable, int level) {
        if (!unable.isEmpty()) {
            Map<String, List<Integer>> byReason = unable.keySet().stream()
                    .collect(Collectors.groupingBy(unable::get, LinkedHashMap::new, Collectors.toList()));
            throw CliException.failed("the cluster stays at level " + level + ". "
                    + byReason.entrySet().stream()
                            .map(each -> "Waiting for " + Names.nodes(each.getValue()) + ": " + each.getKey() + ". ")
                            .collect(Collectors.joining())
                    + "Upgrade and start those nodes, or remove any that is gone for good");
        }
    }
}
