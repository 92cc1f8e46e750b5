package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.Names;
import dev.hawser.admin.RuleCalls;
import dev.hawser.admin.Wipes;
import dev.hawser.archive.pages.PurgeMarks;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.purge.ShardPurge;
import dev.hawser.archive.purge.Strays;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.Shredder;
import dev.hawser.archive.store.StoreException;
import dev.hawser.cli.archive.CutReport;
import dev.hawser.cli.archive.StoreOptions;
import dev.hawser.cli.proofs.TrustRoots;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Parallel;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.Directory;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.directory.accounts.TenantRules;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.proof.TrustRoot;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Hold;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code archive purge}. */
@Command(description = "Delete the bytes of all that has been erased, deleted or has expired so far, from the nodes and from the archive. In S3 it needs credentials that may delete versions. It can be interrupted, and run again.")
public final class ArchivePurge extends AdminCommand {
    record Purged(boolean gone, int shards, long objectsRewritten, long objectsDeleted,
            NavigableMap<Integer, String> nodesLeft, List<String> problems) {}

    /** A volume's entries, its edition, and the shard's listing. */
    private static final long HEAP_BYTES_EACH = 160 << 20;
    private static final int MOST_AT_ONCE = 16;
    /** Their listings are in memory together. */
    private static final int SHARDS_IN_A_ROUND = 256;
    private static final int REMEMBERED_SIGNATURES = 1 << 12;

    @Option(names = "--timeout", paramLabel = "SECONDS", defaultValue = "3600", description = "Stop after waiting this long for any one step of the nodes (default: ${DEFAULT-VALUE}). Their work goes on.")
    private int seconds;

    @Option(names = "--drop-lost-history", description = "Also delete, for every tenant, the volumes that a recovery or a restore gave up. They cannot be purged in part, so this is refused while a tenant in them has a hold.")
    private boolean dropsLostHistory;

    @Mixin
    private StoreOptions stores = new StoreOptions();

    private final NavigableMap<Integer, String> problems = new ConcurrentSkipListMap<>();
    private final AtomicLong rewritten = new AtomicLong();
    private final AtomicLong deleted = new AtomicLong();

    @Override
    protected void checkUsage() {
        requireRange("--timeout", seconds, 1, Integer.MAX_VALUE);
        requireUsage(!stores.namesServer(), "a purge takes the endpoint and the region from the cluster");
    }

    @Override
    protected void run(Admin admin) throws IOException, InterruptedException {
        ClusterStatus status = Waiting.outlast(deadline(), admin::status);
        ArchiveLocation location = ArchiveStatusCommand.requireLocation(status);
        if (!status.topology().drillAuthorities().isEmpty()) {
            throw CliException.failed(
                    "a drill cannot purge, in case its archive is the real one under another name; delete the drill and its copy instead");
        }
        Hash cluster = TrustRoots.clusterOf(root());
        try (ObjectStore store = stores.open(location, cluster)) {
            new Purging(admin, location, cluster, store, stores.shredder(location, cluster))
                    .run(status.topology().shards().boxed().collect(Collectors.toSet()));
        }
    }

    private TrustRoot root() throws IOException {
        return TrustRoots.of(adminProfile().toString());
    }

    private Deadline deadline() {
        return new Deadline(Duration.ofSeconds(seconds));
    }

    private final class Purging {
        private final Admin admin;
        private final ArchiveLocation location;
        private final Hash cluster;
        private final ObjectStore store;
        private final Shredder shredder;
        private final Wipes wipes;
        /** By shard, the base under which the store has been purged. */
        private final Map<Integer, Base> purged = new ConcurrentHashMap<>();

        Purging(Admin admin, ArchiveLocation location, Hash cluster, ObjectStore store, Shredder shredder) {
            this.admin = admin;
            this.location = location;
            this.cluster = cluster;
            this.store = store;
            this.shredder = shredder;
            wipes = new Wipes(admin.calls());
        }

        void run(Set<Integer> all) throws IOException, InterruptedException {
            NavigableSet<Integer> shards = archive(AdminClient.ARCHIVE_FLUSH, all)
                    .shardsWhere(base -> base.rulings().lastRemoval() > 0);
            NavigableMap<Integer, String> nodesLeft = new TreeMap<>();
            if (!shards.isEmpty()) {
                StoreOptions.probe(store, shredder);
                nodesLeft.putAll(wipeNodes(archive(AdminClient.ARCHIVE_SWEEP, shards)));
                for (List<Integer> round : shards.stream().gather(Gatherers.windowFixed(SHARDS_IN_A_ROUND)).toList()) {
                    purgeStore(round);
                }
                wipes.dropCaches().forEach(nodesLeft::putIfAbsent);
                // A node that did not answer may still have its caches, or an upload under way.
                if (nodesLeft.isEmpty()) {
                    Parallel.forEach(MOST_AT_ONCE, List.copyOf(purged.values()),
                            base -> PurgeMarks.markGone(new ShardObjects(store, cluster, base.shard()), location,
                                    base));
                }
            }
            report(shards.size(), nodesLeft);
        }

        /** A base needs the directory that it was made under, so that is archived after it. */
        private NewestBases archive(String kind, Set<Integer> shards) throws IOException, InterruptedException {
            new Flush(admin, kind, shards).await(deadline(), seconds, terminal());
            ClusterStatus before = Waiting.outlast(deadline(), admin::status);
            ClusterStatus after = new Flush(admin, List.of(Shards.DIRECTORY)).await(deadline(), seconds, terminal());
            if (!location.equals(ArchiveStatusCommand.requireLocation(after))) {
                throw CliException.failed("the archive has been moved meanwhile; run this again");
            }
            return NewestBases.read(admin, before, store, root(), shards, terminal());
        }

        /** A node that is not done may be keeping the last sound copy of a volume, which it can write again only until the store is purged. */
        private Map<Integer, String> wipeNodes(NewestBases swept) throws InterruptedException {
            Map<Integer, Long> through = swept.byShard().values().stream()
                    .collect(Collectors.toMap(Base::shard, Base::sweptThrough));
            Deadline deadline = deadline();
            Map<Integer, String> left = wipes.wipe(through,
                    () -> new Flush(admin, through.keySet()).ask(admin.status()), awaited -> {
                        terminal().progress(awaited);
                        return !deadline.hasPassed();
                    });
            NavigableMap<Integer, String> busy = new TreeMap<>(left);
            if (!busy.isEmpty()) {
                busy.keySet().removeAll(wipes.goneThrough(through.keySet()).silent());
            }
            if (!busy.isEmpty()) {
                throw CliException
                        .failed("the archive is not purged yet, since " + describe(busy) + "; run this again");
            }
            return left;
        }

        private void purgeStore(List<Integer> shards) throws IOException, InterruptedException {
            int atOnce = Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_EACH, 1, MOST_AT_ONCE);
            Map<Integer, ShardPurge> purges = new ConcurrentHashMap<>();
            Parallel.forEach(atOnce, shards,
                    shard -> purges.put(shard, new ShardPurge(new ShardObjects(store, cluster, shard), shredder)));
            NewestBases newest = archive(AdminClient.ARCHIVE_CUT, Set.copyOf(shards));
            Proofs proofs = new Proofs(newest.directory(), REMEMBERED_SIGNATURES);
            Parallel.forEach(atOnce, shards, shard -> {
                terminal().progress("purging shard " + shard + " in the archive");
                try {
                    Base base = Objects.requireNonNull(newest.byShard().get(shard));
                    count(shard,
                            Objects.requireNonNull(purges.remove(shard)).run(base, proofs::verifies,
                                    lost -> objection(lost, newest.directory(), base)));
                    if (!problems.containsKey(shard)) {
                        purged.put(shard, base);
                    }
                } catch (StoreException failure) {
                    problems.put(shard, String.valueOf(failure.getMessage()));
                }
            });
        }

        /** After a recovery only the directory or only the shard may have a hold. The directory is asked now, since a purge can take hours. */
        private @Nullable String objection(Strays lost, Directory directory, Base newest) {
            Stream<String> ordered = list(admin, (_, node) -> new RuleCalls(admin.client()).all(node)).stream()
                    .filter(rules -> !rules.holds().isEmpty()).map(TenantRules::tenant);
            Stream<String> committed = newest.rulings().all().stream()
                    .flatMap(each -> each.ruling() instanceof Hold hold && hold.held()
                            ? Stream.of(hold.tenant())
                            : Stream.empty());
            Set<Id128> known = directory.tenants().stream().map(Tenant::id).collect(Collectors.toSet());
            List<String> held = Stream.concat(ordered, committed).distinct().sorted().filter(name -> {
                Tenant tenant = directory.tenant(name);
                // A tenant that was lost and created again has its earlier events under an id that the directory lacks.
                return (tenant == null || tenant.shards().shards().contains(newest.shard()))
                        && lost.mayHaveEventsOf(
                                id -> !known.contains(id) || (tenant != null && id.equals(tenant.id())));
            }).toList();
            if (!held.isEmpty()) {
                return "they must stay while there is a hold on tenant " + String.join(", ", held);
            }
            return dropsLostHistory ? null : ShardPurge.Consent.WITHHELD.objection(lost);
        }
    }

    private void count(int shard, ShardPurge.Outcome outcome) {
        rewritten.addAndGet(outcome.rewritten());
        deleted.addAndGet(outcome.deleted());
        String problem = outcome.problem();
        if (problem != null) {
            problems.put(shard, problem);
        }
    }

    private static String describe(NavigableMap<Integer, String> nodes) {
        return Names.nodes(nodes.keySet()) + " may still hold removed events ("
                + Terminal.printable(nodes.firstEntry().getValue()) + ")";
    }

    private void report(int shards, NavigableMap<Integer, String> nodesLeft) {
        List<String> lines = problems.entrySet().stream().map(each -> "shard " + each.getKey() + ": " + each.getValue())
                .toList();
        if (json()) {
            print(new Purged(lines.isEmpty() && nodesLeft.isEmpty(), shards, rewritten.get(), deleted.get(), nodesLeft,
                    lines), "");
        }
        if (!lines.isEmpty()) {
            lines.stream().skip(1).forEach(problem -> say(Terminal.printable(problem)));
            throw CliException.failed("the archive is not wholly purged: " + CutReport.firstOf(lines)
                    + (nodesLeft.isEmpty() ? "" : "; and " + describe(nodesLeft)));
        } else if (!nodesLeft.isEmpty()) {
            throw CliException.failed("the archive and the other nodes are purged, but " + describe(nodesLeft)
                    + "; run this again when every node answers");
        }
        say(shards == 0
                ? "Nothing has been removed, so there is nothing to purge."
                : "Every removal so far is gone from the nodes and the archive. In " + Names.count(shards, "shard")
                        + ", this rewrote "
                        + Names.count(rewritten.get(), "object") + " and deleted " + deleted + " more.");
    }
}
