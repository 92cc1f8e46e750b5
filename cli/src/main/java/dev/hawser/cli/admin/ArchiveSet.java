package dev.hawser.cli.admin;

import dev.hawser.admin.ArchiveSummary;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.store.ObjectStore;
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
import picocli.CommandLine.Parameters;

/** {@code archive set}. */
@Command(description = "Give the cluster an archive, or move it.")
public final class ArchiveSet extends AdminCommand {
    record Result(String archive, @Nullable String previous) {}

    @Parameters(paramLabel = "URL", description = StoreOptions.URL)
    private String url = "";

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
        try (ObjectStore store = stores.create(next, admin.cluster())) {
            // One that has archived nothing, as after a mistyped first URL, may simply be pointed elsewhere.
            if (moves && !archive.isSurelyEmpty() && Catalog.all(store).isEmpty()) {
                throw CliException.failed(next + " has no copy of the archive at " + now
                        + ", which may be all there is of old events; copy that there first");
            }
        }
        admin.awaitSpread(admin.order(List.of(new Change.SetArchive(next))));
        printRow(new Result(next.toString(), moves ? String.valueOf(now) : null),
                "The archive is " + next + ". " + (moves
                        ? "Now copy again what the old one has gained, deleting nothing. Keep it until `hawser archive verify` passes."
                        : "Nothing in it may be deleted or changed."));
        stores.reminder(next).lines().forEach(this::say);
        say("`hawser archive flush` shows that the nodes can use it.");
    }

}
