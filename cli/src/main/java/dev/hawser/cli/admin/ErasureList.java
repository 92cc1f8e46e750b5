package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.Answers;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.ErasurePage;
import dev.hawser.admin.Wipes;
import dev.hawser.archive.pages.PurgeMarks;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.cli.archive.StoreOptions;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.Build;
import dev.hawser.directory.records.Credential;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.log.Removal;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code erasure list}. */
@Command(description = "List a tenant's removals: who ordered each, and whether its events are only hidden or gone.")
public final class ErasureList extends AdminCommand {
    record Listed(String time, String scope, String name, String state, String orderedBy, String label, int shard,
            long index) {
        String line() {
            return "%s  %-6s  %s '%s' on shard %d, by %s%s".formatted(time, state, scope, name, shard, orderedBy,
                    label.isEmpty() ? "" : " (" + label + ")");
        }
    }

    @Parameters(paramLabel = "TENANT", description = "The tenant's name.")
    private String tenant = "";

    @Mixin
    private StoreOptions stores = new StoreOptions();

    @Override
    protected void run(Admin admin) throws IOException {
        Map<Integer, List<ErasurePage.Item>> byShard = new TreeMap<>();
        List<List<Integer>> members = admin.client().routes().shards();
        for (int shard : admin.client().locate(tenant).shards()) {
            byShard.put(shard, ErasurePage.fetchAll(admin.client(), tenant, shard, members.get(shard)));
        }
        byShard.values().removeIf(List::isEmpty);
        if (byShard.isEmpty()) {
            return;
        }
        Map<String, String> labels = list(admin, AdminClient::credentials).stream()
                .collect(Collectors.toMap(Credential::name, Credential::label));
        Wipes.Gone nodes = new Wipes(admin.calls()).goneThrough(byShard.keySet());
        if (!nodes.silent().isEmpty()) {
            terminal().note("hawser: nothing is shown as gone while these nodes do not answer: " + nodes.silent());
        }
        Map<Integer, Long> gone = alsoFromStore(admin, nodes.silent().isEmpty() ? nodes.through() : Map.of(), members);
        byShard.forEach((shard, items) -> items.forEach(item -> {
            Removal removal = item.removal();
            Listed listed = new Listed(Instant.ofEpochSecond(item.timeMillis() / 1000).toString(),
                    removal.scope().name().toLowerCase(Locale.ROOT),
                    removal.scope() == Removal.Scope.TENANT ? tenant : removal.name(),
                    item.index() <= gone.getOrDefault(shard, 0L) ? "gone" : "hidden", removal.orderedBy(),
                    labels.getOrDefault(removal.orderedBy(), ""), shard, item.index());
            printRow(listed, listed.line());
        }));
    }

    /** By shard, the index through which removals have left the store as well as the nodes. */
    private Map<Integer, Long> alsoFromStore(Admin admin, Map<Integer, Long> fromNodes, List<List<Integer>> members)
            throws IOException {
        Map<Integer, Long> gone = new TreeMap<>(fromNodes);
        gone.values().removeIf(through -> through == 0);
        if (!gone.isEmpty()) {
            ClusterStatus status = admin.status();
            ArchiveLocation place = ArchiveStatusCommand.requireLocation(status);
            try (ObjectStore store = stores.open(place, admin.cluster())) {
                gone.replaceAll((shard, through) -> PurgeMarks
                        .gone(new ShardObjects(store, admin.cluster(), shard), place)
                        .map(PurgeMarks.Mark::through).filter(marked -> marked <= through).findFirst().orElse(0L));
            }
            gone.replaceAll((shard, marked) -> Math.min(marked, confirmed(admin, status, shard, members.get(shard))));
        }
        return gone;
    }

    /** Only a member can tell whether a mark is of its own log, and one of the release before cannot. */
    private long confirmed(Admin admin, ClusterStatus status, int shard, List<Integer> members) {
        if (members.stream().map(status.reports()::get)
                .allMatch(report -> report != null && report.version().newestLevel() < Build.FIFTH_LEVEL)) {
            return Long.MAX_VALUE;
        }
        Answers<Long> answers = new Wipes(admin.calls()).goneFromStore(shard, members);
        if (answers.given().isEmpty()) {
            terminal().note(
                    "hawser: nothing of shard " + shard + " is shown as gone, since no member could check the archive: "
                            + Terminal.printable(answers.failed().toString()));
        }
        return answers.given().values().stream().mapToLong(Long::longValue).max().orElse(0);
    }
}
