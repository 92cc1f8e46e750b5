package dev.hawser.cli.admin;

import dev.hawser.admin.Answers;
import dev.hawser.admin.ArchiveSummary;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.NodeArchive;
import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.cli.archive.StoreOptions;
import dev.hawser.cli.support.CliException;
import dev.hawser.directory.Build;
import dev.hawser.directory.records.Change;
import dev.hawser.node.operations.ArchiveMoveOperations;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code archive set}. */
@Command(description = "Give the cluster an archive, or move it.")
public final class ArchiveSet extends AdminCommand {
    /** An old place that hangs may be the reason for the move. */
    private static final Duration BRIEFLY = Duration.ofSeconds(10);
    /** A node gives up a call to the store after 30 s, and may be in one already. */
    private static final Duration PATIENTLY = Duration.ofSeconds(70);
    private static final String UNSIGNED = "the old place has no sign of the move, so bundles from before it would take that place for"
            + " the whole archive: ";

    record Result(String archive, @Nullable String previous) {}

    @Parameters(paramLabel = "URL", description = StoreOptions.URL)
    private String url = "";

    @Option(names = "--done", description = "End the move to this place: nothing more will be copied from the old one. Until then no purge calls anything gone.")
    private boolean done;

    @Option(names = "--old-place-gone", description = "With --done: no node will ever reach the old place again, so it needs no sign of the move.")
    private boolean oldPlaceGone;

    @Mixin
    private StoreOptions stores = new StoreOptions();

    @Override
    protected void checkUsage() {
        stores.location(url);
        requireUsage(done || !oldPlaceGone, "--old-place-gone goes with --done");
    }

    @Override
    protected void run(Admin admin) throws IOException, InterruptedException {
        ArchiveLocation next = stores.location(url);
        ClusterStatus status = admin.status();
        if (status.level() < Build.SECOND_LEVEL) {
            throw CliException
                    .failed("an archive needs level 2; upgrade every node, then run `hawser cluster upgrade`");
        }
        admin.authority();
        ArchiveSummary archive = ArchiveSummary.of(status);
        ArchiveLocation now = archive.location();
        boolean moves = now != null && !now.equals(next);
        boolean hasMoves = status.level() >= Build.FIFTH_LEVEL;
        if (done) {
            String untold = hasMoves && next.isSamePlaceAs(now) && !oldPlaceGone
                    ? tellOldPlace(admin, status, status.directory().version(), PATIENTLY)
                    : null;
            if (untold != null) {
                throw CliException.failed("the move has not ended, since " + UNSIGNED + untold
                        + ". Mend it and run this again. If it is gone for good, add --old-place-gone");
            }
            admin.awaitSpread(admin.order(List.of(new Change.EndArchiveMove(next))));
            printRow(new Result(next.toString(), null), "The move to " + next + " has ended. Copy nothing more there.");
            return;
        }
        if (!next.isSamePlaceAs(now) && !status.topology().drillAuthorities().isEmpty()) {
            throw CliException.failed("a drill cannot move its archive, in case that place is the real one");
        }
        // One that has archived nothing, as after a mistyped first URL, may simply be pointed elsewhere.
        if (now == null || (moves && archive.isSurelyEmpty())) {
            stores.create(next, admin.cluster());
        } else {
            // Never made an archive here: an empty folder may be what is left of a lost mount.
            try (ObjectStore store = stores.open(next, admin.cluster())) {
                requireCopy(store, archive, next + " has no copy of the archive" + (moves ? " at " + now : "")
                        + ", which may be all there is of old events; " + (moves ? "copy" : "mount or copy")
                        + " that there first");
                StoreOptions.probe(store);
            }
        }
        long index = admin.order(List.of(new Change.SetArchive(next)));
        admin.awaitSpread(index);
        String untold = now != null && (hasMoves || !next.isSamePlaceAs(now))
                ? tellOldPlace(admin, status, index, BRIEFLY)
                : null;
        if (untold != null) {
            terminal().note("hawser: " + UNSIGNED + untold + ". The nodes go on trying"
                    + (hasMoves ? "" : " until they restart") + ". Take new copies of the bundles.");
        }
        boolean ends = hasMoves && moves && archive.isSurelyEmpty() && untold == null;
        if (ends) {
            admin.awaitSpread(admin.order(List.of(new Change.EndArchiveMove(next))));
        }
        printRow(new Result(next.toString(), moves ? String.valueOf(now) : null),
                "The archive is " + next + ". " + (moves
                        ? "Now copy again what the old one has gained, deleting nothing. Keep it until `hawser archive verify` passes."
                        : "Only a purge may delete or change anything in it."));
        if (hasMoves && moves && !ends) {
            say("Then run this again with --done.");
        }
        stores.reminder(next).lines().forEach(this::say);
        say("`hawser archive flush` shows that the nodes can use it.");
    }

    /** Returns null once the old place has the sign, or else why it has not. */
    private static @Nullable String tellOldPlace(Admin admin, ClusterStatus status, long version, Duration patience) {
        byte[] body = new WireWriter().number(version).toBytes();
        Answers<byte[]> answers = Admin.await(Answers.until(
                status.topology().placement(Shards.DIRECTORY).hosts().stream().filter(status.reports()::containsKey)
                        .toList(),
                node -> admin.client().withTimeout(patience).callAsync(node, ArchiveMoveOperations.TELL_OLD_PLACE,
                        body),
                given -> !given.isEmpty(), Duration.ZERO));
        return answers.given().isEmpty()
                ? answers.failed().entrySet().stream().map(each -> "node " + each.getKey() + ": " + each.getValue())
                        .findFirst().orElse("no member of the directory answers")
                : null;
    }

    /** The copy may lack the newest objects, since the cluster has gone on since it was made. */
    private static void requireCopy(ObjectStore store, ArchiveSummary archive, String refusal) {
        try {
            List<Catalog> eras = Catalog.all(store);
            List<Integer> certified = archive.shards().values().stream().filter(shard -> shard.archived() > 0)
                    .map(NodeArchive.Shard::shard).toList();
            if (certified.isEmpty()
                    ? eras.isEmpty() && !archive.isSurelyEmpty()
                    : eras.stream().noneMatch(
                            era -> certified.stream().anyMatch(id -> era.certificates(id).findAny().isPresent()))) {
                throw CliException.failed(refusal);
            }
        } catch (StoreException failure) {
            throw CliException.failed(failure.getMessage() + ". So as far as can be seen, " + refusal);
        }
    }
}
