package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.NodeStatus;
import dev.hawser.directory.Notices;
import dev.hawser.directory.records.Outcome;
import dev.hawser.protocol.Shards;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** {@code audit}. */
@Command(description = "List every order, oldest first: which credential gave it, when, what, and whether it was refused.")
public final class Audit extends AdminCommand {
    record Listed(long index, String time, String actor, int authority, String summary, @Nullable String refusal) {}

    @Override
    protected void run(Admin admin) {
        // Before the list, which then has every order that had reached an earlier leader and ever commits.
        admin.evidence().lastSeen();
        Collection<NodeStatus> members = Admin.await(admin.calls().reports(admin.calls().quorum().members())).given()
                .values();
        if (!members.isEmpty() && members.stream().flatMap(member -> member.replicas().stream())
                .noneMatch(replica -> replica.shard() == Shards.DIRECTORY && replica.writable())) {
            terminal().note(
                    "hawser: the directory has no leader, so an order that is not listed may still commit once it has one");
        }
        for (Outcome order : Notices.withoutSettled(list(admin, AdminClient::audit))) {
            String time = Instant.ofEpochMilli(order.timeMillis()).truncatedTo(ChronoUnit.SECONDS).toString();
            printRow(
                    new Listed(order.index(), time, order.actor(), order.authority(), order.summary(), order.refusal()),
                    "%6d  %s  %s: %s%s".formatted(order.index(), time, order.actor(), order.summary(),
                            order.refusal() == null ? "" : " (refused: " + order.refusal() + ")"));
        }
    }
}
