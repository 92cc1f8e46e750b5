package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.ErasurePage;
import dev.hawser.admin.Wipes;
import dev.hawser.cli.archive.StoreOptions;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.records.Credential;
import dev.hawser.protocol.log.Removal;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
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

    private static final SecureRandom RANDOM = new SecureRandom();

    @Parameters(paramLabel = "TENANT", description = "The tenant's name.")
    private String tenant = "";

    /** The nodes read the store for it, and callers may still pass these. */
    @Mixin
    @SuppressWarnings("UnusedVariable")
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
        Map<Integer, Long> gone = new TreeMap<>(nodes.silent().isEmpty() ? nodes.through() : Map.of());
        gone.replaceAll((shard, wiped) -> wiped == 0 ? 0 : Math.min(wiped, recorded(admin, shard, members.get(shard))));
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

    /** An object may have been put back since, as may a node's disk, so the record is not enough by itself. */
    private long recorded(Admin admin, int shard, List<Integer> members) {
        List<Wipes.Look> looks = Wipes.look(admin.client(), shard, members, RANDOM.nextLong());
        String objection = looks.isEmpty()
                ? "no majority of its members says how far it is purged"
                : looks.stream().map(Wipes.Look::objection).filter(Objects::nonNull).findFirst().orElse(null);
        if (objection != null) {
            terminal().note(
                    "hawser: nothing of shard " + shard + " is shown as gone, since " + Terminal.printable(objection));
            return 0;
        }
        return looks.stream().mapToLong(Wipes.Look::recorded).min().orElseThrow();
    }
}
