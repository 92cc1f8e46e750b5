package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.Answers;
import dev.hawser.admin.ArchiveSummary;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.Names;
import dev.hawser.admin.NodeArchive;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Terminal;
import dev.hawser.protocol.ids.Id128;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Has the leaders of some shards archive all that they had committed when they were first asked. */
final class Flush {
    private final Admin admin;
    private final String kind;
    private final Id128 id = Id128.random(new SecureRandom());
    private final Set<Integer> left;
    private final int all;

    Flush(Admin admin, Collection<Integer> shards) {
        this(admin, AdminClient.ARCHIVE_FLUSH, shards);
    }

    Flush(Admin admin, String kind, Collection<Integer> shards) {
        this.kind = kind;
        this.admin = admin;
        left = new TreeSet<>(shards);
        all = left.size();
    }

    /** Asks the leaders that this status names, and waits a little for them. */
    void ask(ClusterStatus status) {
        List<Integer> unaware = ArchiveSummary.of(status).unaware();
        Map<Integer, List<Integer>> byLeader = left.stream()
                .filter(shard -> status.shard(shard).leader() != 0 && !unaware.contains(status.shard(shard).leader()))
                .collect(Collectors.groupingBy(shard -> status.shard(shard).leader()));
        Admin.await(Answers.of(byLeader.keySet(),
                node -> admin.calls().flushArchive(node, kind, id, Objects.requireNonNull(byLeader.get(node)))))
                .given().forEach((node, done) -> done.stream()
                        .filter(Objects.requireNonNull(byLeader.get(node))::contains).forEach(left::remove));
    }

    /** Asks until all are done, and returns the status then. */
    ClusterStatus await(Deadline deadline, int seconds, Terminal terminal) throws InterruptedException {
        ClusterStatus status = Waiting.outlast(deadline, admin::status);
        while (true) {
            ask(status);
            status = Waiting.outlast(deadline, admin::status);
            if (left.isEmpty()) {
                return status;
            }
            terminal.progress(progress());
            if (!deadline.pause()) {
                throw CliException.failed("after " + seconds + " s, " + whyNotDone(status));
            }
        }
    }

    Set<Integer> left() {
        return Collections.unmodifiableSet(left);
    }

    String progress() {
        return "archived " + (all - left.size()) + " of " + Names.count(all, "shard");
    }

    String whyNotDone(ClusterStatus status) {
        ArchiveSummary archive = ArchiveSummary.of(status);
        return "still archiving " + Names.shards(left) + ": "
                + archive.nodes().values().stream().map(NodeArchive::trouble).filter(trouble -> !trouble.isEmpty())
                        .findFirst()
                        .orElse((archive.isWhole() ? "" : archive.whyNotWhole() + "; ") + "see `hawser status`");
    }
}
