package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.Names;
import dev.hawser.admin.RuleCalls;
import dev.hawser.admin.Wipes;
import dev.hawser.api.EraseOrder;
import dev.hawser.api.Key;
import dev.hawser.archive.purge.Purge;
import dev.hawser.archive.purge.PurgeSite;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.Shredder;
import dev.hawser.archive.store.StoreException;
import dev.hawser.cli.archive.CutReport;
import dev.hawser.cli.archive.StoreOptions;
import dev.hawser.cli.proofs.TrustRoots;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Parallel;
import dev.hawser.cli.support.Terminal;
import dev.hawser.client.HawserException;
import dev.hawser.directory.Build;
import dev.hawser.directory.accounts.TenantRules;
import dev.hawser.directory.topology.Topology;
import dev.hawser.proof.TrustRoot;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.PurgeOrders;
import dev.hawser.protocol.log.Ruling;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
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
    private static final int MOST_FLUSHES = 20;
    private static final SecureRandom RANDOM = new SecureRandom();

    @Option(names = "--timeout", paramLabel = "SECONDS", defaultValue = "3600", description = "Stop after waiting this long for any one step of the nodes (default: ${DEFAULT-VALUE}). Their work goes on.")
    private int seconds;

    @Option(names = "--drop-lost-history", description = "Also delete, for every tenant, the volumes that a recovery or a restore gave up, and the events of lost tenants. They cannot be purged in part, so this is refused while a tenant in them has a hold.")
    private boolean dropsLostHistory;

    @Option(names = "--end-lost-holds", description = "With --drop-lost-history: also end the holds of a tenant that a recovery lost, and that was created again. This takes the authority file.")
    private boolean endsLostHolds;

    @Option(names = "--give-up-lost-tables", description = "Go on without a lost table of the index that no node can make again, on shards with no hold. The events that it finds stay unreadable.")
    private boolean givesUpLostTables;

    @Mixin
    private StoreOptions stores = new StoreOptions();

    @Override
    protected void checkUsage() {
        requireRange("--timeout", seconds, 1, Integer.MAX_VALUE);
        requireUsage(dropsLostHistory || !endsLostHolds, "--end-lost-holds goes with --drop-lost-history");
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
        if (endsLostHolds) {
            admin.authority();
        }
        Purge.Drops drops = endsLostHolds
                ? Purge.Drops.LOST_HISTORY_AND_ITS_HOLDS
                : dropsLostHistory ? Purge.Drops.LOST_HISTORY : Purge.Drops.NOTHING;
        Hash cluster = TrustRoots.clusterOf(root());
        try (ObjectStore store = stores.open(location, cluster)) {
            Shredder shredder = stores.shredder(location, cluster);
            report(new Purge(new Site(admin, status.level(), location, store, shredder), store, shredder,
                    drops, givesUpLostTables,
                    RANDOM.nextLong()).run(status.topology().shards().boxed().collect(Collectors.toSet())));
        }
    }

    private TrustRoot root() throws IOException {
        return TrustRoots.of(adminProfile().toString());
    }

    private Deadline deadline() {
        return new Deadline(Duration.ofSeconds(seconds));
    }

    private final class Site implements PurgeSite {
        private final Admin admin;
        private final int level;
        private final ArchiveLocation location;
        private final ObjectStore store;
        private final Shredder shredder;
        private final Wipes wipes;
        private volatile @Nullable Topology topology;

        Site(Admin admin, int level, ArchiveLocation location, ObjectStore store, Shredder shredder) {
            this.admin = admin;
            this.level = level;
            this.location = location;
            this.store = store;
            this.shredder = shredder;
            wipes = new Wipes(admin.calls());
        }

        /** A move or a rotation can end between the flushes. The next has that shard certified again. */
        @Override
        public Archived archive(Cut cut, Set<Integer> shards) throws IOException, InterruptedException {
            Archived archived = null;
            for (int tries = 1; archived == null; tries++) {
                archived = flush(tries == 1 ? cut : Cut.NO_MORE, shards, tries < MOST_FLUSHES);
            }
            return archived;
        }

        /** A base needs the directory that it was made under, so that is archived after it. */
        private @Nullable Archived flush(Cut cut, Set<Integer> shards, boolean mayAskAgain)
                throws IOException, InterruptedException {
            new Flush(admin, switch (cut) {
                case NO_MORE -> AdminClient.ARCHIVE_FLUSH;
                case A_VOLUME -> AdminClient.ARCHIVE_CUT;
                case A_SWEPT_VOLUME -> AdminClient.ARCHIVE_SWEEP;
            }, shards).await(deadline(), seconds, terminal());
            ClusterStatus before = Waiting.outlast(deadline(), admin::status);
            ClusterStatus after = new Flush(admin, List.of(Shards.DIRECTORY)).await(deadline(), seconds, terminal());
            if (!location.equals(ArchiveStatusCommand.requireLocation(after))) {
                throw CliException.failed("the archive has been moved meanwhile; run this again");
            }
            topology = after.topology();
            return NewestBases.read(admin, before, store, root(), shards, mayAskAgain, terminal());
        }

        @Override
        public void probe() {
            StoreOptions.probe(store, shredder);
        }

        @Override
        public Unwiped wipe(Map<Integer, Long> through) throws InterruptedException {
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
            return new Unwiped(left, busy);
        }

        @Override
        public Map<Integer, String> settle() throws InterruptedException {
            return level < Build.FIFTH_LEVEL ? wipes.dropCaches() : wipes.settle(RANDOM.nextLong(), deadline());
        }

        @Override
        public @Nullable String commit(int shard, Ruling record) throws InterruptedException {
            Key key = Key.parse(admin.profile().key());
            if (key == null) {
                return "this profile's key cannot sign; make a new one with `hawser credential create --admin`";
            }
            EraseOrder order = PurgeOrders.sign(record, key, admin.cluster(), shard);
            Deadline deadline = deadline();
            while (true) {
                try {
                    Wipes.record(admin.client(), shard, members(shard), record, order);
                    return null;
                } catch (HawserException failure) {
                    if (!failure.code().isPassing() || !deadline.pause()) {
                        return failure.failure().message();
                    }
                    lookAtMembers();
                }
            }
        }

        @Override
        public long begunThrough(int shard) {
            Deadline deadline = deadline();
            try {
                if (level < Build.FIFTH_LEVEL && presentLevel() < Build.FIFTH_LEVEL) {
                    return 0;
                }
                do {
                    List<Long> answers = Wipes.begun(admin.client(), shard, members(shard));
                    if (!answers.isEmpty()) {
                        return Collections.max(answers);
                    }
                    lookAtMembers();
                } while (deadline.pause());
            } catch (InterruptedException stopping) {
                Thread.currentThread().interrupt();
            }
            throw new StoreException(StoreException.Kind.UNAVAILABLE, "no majority of its members answers");
        }

        private synchronized int presentLevel() throws InterruptedException {
            return Waiting.outlast(deadline(), admin::status).level();
        }

        private List<Integer> members(int shard) {
            return Objects.requireNonNull(topology).placement(shard).current();
        }

        private synchronized void lookAtMembers() throws InterruptedException {
            topology = Waiting.outlast(deadline(), admin::directory).topology();
        }

        @Override
        public synchronized Set<String> heldTenants() {
            return list(admin, (_, node) -> new RuleCalls(admin.client()).all(node)).stream()
                    .filter(rules -> !rules.holds().isEmpty()).map(TenantRules::tenant).collect(Collectors.toSet());
        }

        @Override
        public void forEach(Collection<Integer> shards, ShardStep step) throws IOException, InterruptedException {
            Parallel.forEach(Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_EACH, 1, MOST_AT_ONCE), shards,
                    shard -> {
                        terminal().progress("purging shard " + shard + " in the archive");
                        step.take(shard);
                    });
        }
    }

    private static String describe(NavigableMap<Integer, String> nodes) {
        return Names.nodes(nodes.keySet()) + " may still hold removed events ("
                + Terminal.printable(nodes.firstEntry().getValue()) + ")";
    }

    private void report(Purge.Result result) {
        NavigableMap<Integer, String> nodesLeft = result.nodesLeft();
        List<String> lines = result.problems().entrySet().stream()
                .map(each -> "shard " + each.getKey() + ": " + each.getValue()).toList();
        if (!result.reachedTheStore() && !nodesLeft.isEmpty()) {
            throw CliException
                    .failed("the archive is not purged yet, since " + describe(nodesLeft) + "; run this again");
        } else if (json()) {
            print(new Purged(result.isGone(), result.shards(), result.rewritten(), result.deleted(), nodesLeft, lines),
                    "");
        }
        if (!lines.isEmpty()) {
            lines.stream().skip(1).forEach(problem -> say(Terminal.printable(problem)));
            throw CliException.failed("the archive is not wholly purged: " + CutReport.firstOf(lines)
                    + (nodesLeft.isEmpty() ? "" : "; and " + describe(nodesLeft)));
        } else if (!nodesLeft.isEmpty()) {
            throw CliException.failed("the archive and the other nodes are purged, but " + describe(nodesLeft)
                    + "; run this again when every node answers");
        } else if (result.withheld() != null) {
            throw CliException
                    .failed("the nodes and the archive are purged, but nothing is called gone: " + result.withheld());
        }
        say(result.shards() == 0
                ? "Nothing has been removed, so there is nothing to purge."
                : "Every removal so far is gone from the nodes and the archive. In "
                        + Names.count(result.shards(), "shard")
                        + ", this rewrote " + Names.count(result.rewritten(), "object") + " and deleted "
                        + result.deleted()
                        + " more.");
    }
}
