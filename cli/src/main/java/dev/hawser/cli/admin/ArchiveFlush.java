package dev.hawser.cli.admin;

import dev.hawser.admin.ArchiveSummary;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.Names;
import dev.hawser.cli.archive.Sizes;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code archive flush}. */
@Command(description = "Archive all that is committed, the directory included, and wait until a restore would have it.")
public final class ArchiveFlush extends AdminCommand {
    record Flushed(int shards, long bytes) {}

    @Option(names = "--timeout", paramLabel = "SECONDS", defaultValue = "600", description = "Stop waiting after this long (default: ${DEFAULT-VALUE}). The work goes on.")
    private int seconds;

    @Override
    protected void checkUsage() {
        requireRange("--timeout", seconds, 1, Integer.MAX_VALUE);
    }

    @Override
    protected void run(Admin admin) throws InterruptedException {
        Deadline deadline = new Deadline(Duration.ofSeconds(seconds));
        ClusterStatus status = Waiting.outlast(deadline, admin::status);
        ArchiveStatusCommand.requireLocation(status);
        status = new Flush(admin, status.topology().shards().boxed().toList()).await(deadline, seconds, terminal());
        long bytes = ArchiveSummary.of(status).bytes();
        printRow(new Flushed(status.shards().size(), bytes), "Archived " + Names.count(status.shards().size(), "shard")
                + " and the directory. The archive holds " + Sizes.of(bytes) + ".");
    }
}
