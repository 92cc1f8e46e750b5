package dev.hawser.cli.admin;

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
import dev.hawser.protocol.archive.ArchiveLocation;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code archive set}. */
@Command(description = "Give the cluster an archive, or move it.")
public final class ArchiveSet extends AdminCommand {
    record Result(String archive, @Nullable String previous) {}

    @Parameters(paramLabel = "URL", description = StoreOptions.URL)
    private String url = "";

    @Option(names = "--done", description = "End the move to this place: nothing more will be copied from the old one. Until then no purge calls anything gone.")
    private boolean done;

    @Mixin
    private StoreOptions stores = new StoreOptions();

    @Override
    protected void checkUsage() {
        stores.location(url);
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
        if (done) {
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
        boolean hasMoves = status.level() >= Build.FIFTH_LEVEL;
        admin.awaitSpread(admin.order(hasMoves && moves && archive.isSurelyEmpty()
                ? List.of(new Change.SetArchive(next), new Change.EndArchiveMove(next))
                : List.of(new Change.SetArchive(next))));
        printRow(new Result(next.toString(), moves ? String.valueOf(now) : null),
                "The archive is " + next + ". " + (moves
                        ? "Now copy again what the old one has gained, deleting nothing. Keep it until `hawser archive verify` passes."
                        : "Only a purge may delete or change anything in it."));
        if (hasMoves && moves && !archive.isSurelyEmpty()) {
            say("Then run this again with --done.");
        }
        stores.reminder(next).lines().forEach(this::say);
        say("`hawser archive flush` shows that the nodes can use it.");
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
