package dev.hawser.cli.admin;

import dev.hawser.admin.Answers;
import dev.hawser.admin.ArchiveSummary;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.Names;
import dev.hawser.admin.NodeArchive;
import dev.hawser.cli.archive.Sizes;
import dev.hawser.cli.support.CliException;
import dev.hawser.protocol.ids.Id128;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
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
        Id128 flush = Id128.random(new SecureRandom());
        ClusterStatus status = Waiting.outlast(deadline, admin::status);
        ArchiveStatusCommand.requireLocation(status);
        Set<Integer> left = new TreeSet<>(status.topology().shards().boxed().toList());
        int all = left.size();
        while (true) {
            Map<Integer, List<Integer>> byLeader = byLeader(status, left);
            Admin.await(Answers.of(byLeader.keySet(),
                    node -> admin.calls().flushArchive(node, flush, Objects.requireNonNull(byLeader.get(node)))))
                    .given().forEach((node, done) -> done.stream()
                            .filter(Objects.requireNonNull(byLeader.get(node))::contains).forEach(left::remove));
            status = Waiting.outlast(deadline, admin::status);
            if (left.isEmpty()) {
                break;
            }
            terminal().progress("archived " + (all - left.size()) + " of " + Names.count(all, "shard"));
            if (!deadline.pause()) {
                ArchiveSummary archive = ArchiveSummary.of(status);
                throw CliException.failed("after " + seconds + " s, still archiving " + Names.shards(left) + ": "
                        + archive.nodes().values().stream().map(NodeArchive::trouble)
                                .filter(trouble -> !trouble.isEmpty()).findFirst()
                                .orElse((archive.isWhole() ? "" : archive.whyNotWhole() + "; ")
                                        + "see `hawser status`"));
            }
        }
        long bytes = ArchiveSummary.of(status).bytes();
        printRow(new Flushed(status.shards().size(), bytes), "Archived " + Names.count(status.shards().size(), "shard")
                + " and the directory. The archive holds " + Sizes.of(bytes) + ".");
    }

    private static Map<Integer, List<Integer>> byLeader(ClusterStatus status, Set<Integer> shards) {
        List<Integer> unaware = ArchiveSummary.of(status).unaware();
        return shards.stream()
                .filter(shard -> status.shard(shard).leader() != 0 && !unaware.contains(status.shard(shard).leader()))
                .collect(Collectors.groupingBy(shard -> status.shard(shard).leader()));
    }
}
