package dev.hawser.cli.admin;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.LossConsent;
import dev.hawser.admin.Names;
import dev.hawser.admin.NodeStatus;
import dev.hawser.admin.ReplicaStatus;
import dev.hawser.admin.ShardStatus;
import dev.hawser.admin.pki.Authority;
import dev.hawser.admin.pki.Fingerprint;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Retirements;
import dev.hawser.cli.support.CliException;
import dev.hawser.directory.Build;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.protocol.quorum.Vouch;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code node vouch}. */
@Command(description = "Give your word that a restarted node's disk was not restored from a copy, so that its shards can go on without a member that stays away. It needs no quorum, and lasts until the node's next start. With --accept-loss, recover shards that have lost data.")
public final class NodeVouch extends AdminCommand {
    record Vouched(int node, boolean acceptLoss, int replicas) {}

    @Parameters(paramLabel = "N", arity = "0..*", description = "The nodes.")
    private List<Integer> nodes = new ArrayList<>();

    @Option(names = "--accept-loss", description = "Recover the shards that cannot come back without these nodes' data, from the best copies in reach. Acknowledged events may be lost for good.")
    private boolean acceptLoss;

    @Option(names = "--put-back", description = "With --accept-loss: every data folder has been put back from a copy, so recover every shard, even if that brings back revoked credentials. It needs no nodes.")
    private boolean putBack;

    @Option(names = "--old-keys", description = "With --put-back: the nodes' keys were put back too, and have been retired since. Take them for this run from nodes that have their fingerprints, and then rotate them.")
    private boolean oldKeys;

    @Option(names = "--fingerprints", paramLabel = "FILE", description = "With --old-keys. " + Fingerprints.HELP)
    private @Nullable Path fingerprintsFile;

    @Option(names = "--from", paramLabel = "N", description = "With --accept-loss: go on from this node's copies, even where another node's look better. If only some shards ask for it, it applies to those alone. It may be repeated.")
    private List<Integer> from = new ArrayList<>();

    @Option(names = "--gone", paramLabel = "N", description = "With --accept-loss: give your word that this node is stopped, and will never run from its data folder again. If it is only cut off, a shard may be served twice. It may be repeated.")
    private List<Integer> gone = new ArrayList<>();

    @Option(names = "--without-roster", description = "With --accept-loss: go on although the authority's roster is missing, incomplete or of another history. First stop every node that `status` does not list.")
    private boolean withoutRoster;

    @Option(names = "--without-archive", description = "Go on although the archive's store is down, and so cannot show that these disks are old. With --accept-loss, a restore may bring back what was given up, until `archive flush` succeeds.")
    private boolean withoutArchive;

    @Option(names = "--dry-run", description = "With --accept-loss: say where each shard would go on, and change nothing.")
    private boolean dryRun;

    @Option(names = "--timeout", paramLabel = "SECONDS", defaultValue = "600", description = "Stop waiting for recovered shards to serve after this long (default: ${DEFAULT-VALUE}). The recovery stands.")
    private int seconds;

    @Override
    protected void checkUsage() {
        requireRange("--timeout", seconds, 1, Integer.MAX_VALUE);
        if (!acceptLoss
                && (putBack || dryRun || !from.isEmpty() || withoutRoster || !gone.isEmpty())) {
            throw CliException.usage(
                    "--gone, --without-roster, --put-back, --from and --dry-run go with --accept-loss");
        }
        requireUsage(putBack || !oldKeys, "--old-keys goes with --put-back");
        requireUsage(oldKeys || fingerprintsFile == null, "--fingerprints goes with --old-keys");
        if (nodes.isEmpty() && !putBack) {
            throw CliException.usage("name one or more nodes");
        }
    }

    @Override
    boolean takesOldKeys() {
        return oldKeys;
    }

    @Override
    protected void run(Admin admin) throws IOException, InterruptedException {
        ClusterStatus status = NodeLost.surveyOnceMissed(admin,
                acceptLoss ? Stream.concat(nodes.stream(), gone.stream()).toList() : List.of());
        Stream.concat(nodes.stream(), from.stream()).forEach(node -> member(status.topology(), node));
        if (acceptLoss) {
            from.forEach(node -> report(status, node));
            gone.stream().filter(node -> status.topology().hasNode(node) && !status.isGone(node)).findFirst()
                    .ifPresent(node -> {
                        throw CliException.failed("node " + node + " is running, so leave out `--gone " + node + "`");
                    });
            Fingerprints fingerprints = new Fingerprints(fingerprintsFile, profilePath());
            if (oldKeys) {
                requireOurs(admin, status, fingerprints);
            }
            acceptLoss(admin, status, new TreeSet<>(putBack ? status.reports().keySet() : nodes));
            if (oldKeys && !dryRun) {
                try (Admin recovered = admin.reconnect()) {
                    repeatRotations(recovered, fingerprints);
                    // Only the profile knows of forgotten nodes' retired keys, and only until its next refresh.
                    var _ = NodeIds.next(recovered);
                }
            }
        } else {
            vouch(admin, status);
        }
    }

    /** The nodes that stay, and may use a key which the profile knows as retired. */
    private List<Integer> onOldKeys(Admin admin, ClusterStatus status) {
        Retirements known = admin.profile().retirements();
        return status.topology().members().stream().filter(node -> node.keyFloor() < known.keyFloor(node.id()))
                .map(NodeEntry::id).filter(node -> known.keyFloor(node) != KeyRank.NONE_VALID && !gone.contains(node))
                .toList();
    }

    private void requireOurs(Admin admin, ClusterStatus status, Fingerprints fingerprints) {
        List<Integer> old = onOldKeys(admin, status);
        old.forEach(node -> report(status, node));
        Set<Integer> shown = fingerprints.ask(admin, old, Fingerprint.CALL).keySet();
        List<Integer> silent = old.stream().filter(node -> !shown.contains(node)).toList();
        if (!silent.isEmpty()) {
            throw CliException.failed(Names.nodes(silent) + " did not show a fingerprint in time; run this again");
        }
    }

    /** So no profile has to forget a retirement. */
    private void repeatRotations(Admin admin, Fingerprints fingerprints) throws InterruptedException {
        Deadline deadline = new Deadline(Duration.ofSeconds(seconds));
        while (true) {
            ClusterStatus status = Waiting.outlast(deadline, admin::status);
            List<Integer> due = onOldKeys(admin, status);
            if (due.isEmpty()) {
                return;
            }
            Rotation rotation = new Rotation(admin, admin.authority(), Set.copyOf(gone), fingerprints);
            rotation.start(status, due);
            if (!rotation.await(deadline, terminal()).none()) {
                throw CliException
                        .failed("the old keys of " + Names.nodes(due) + " are not all retired after " + seconds
                                + " s; start what is down, and run this again");
            }
            terminal().note("Rotated the keys of " + Names.nodes(due) + " again.");
        }
    }

    private void acceptLoss(Admin admin, ClusterStatus status, Set<Integer> lost)
            throws IOException, InterruptedException {
        List<Integer> running = lost.stream().filter(node -> !dryRun && status.reports().containsKey(node)).toList();
        // Without the authority, nothing is begun.
        var _ = admin.authority();
        running.forEach(node -> admin.calls().announce(node, Admin.actor(), "accept the loss on node " + node));
        List<RecoveryRecord> made = new Salvage(admin, adminProfile(), terminal(), status,
                new Salvage.Consent(new LossConsent(lost, Set.copyOf(gone), putBack), from, withoutRoster,
                        withoutArchive, dryRun),
                Duration.ofSeconds(seconds),
                this::show)
                .run();
        if (made.isEmpty() && lost.stream().noneMatch(status.reports()::containsKey)) {
            lost.forEach(node -> report(status, node));
        }
        for (int node : running) {
            int replicas = (int) made.stream().filter(record -> record.founders().contains(node)).count();
            print(new Vouched(node, true, replicas),
                    "Accepted the loss on node " + node + ", for " + Names.count(replicas, "replica") + ".");
        }

    }

    private void vouch(Admin admin, ClusterStatus status) throws InterruptedException {
        List<NodeStatus> reports = nodes.stream().distinct().map(node -> report(status, node)).toList();
        Authority authority = admin.authority();
        for (NodeStatus report : reports) {
            admin.calls().announce(report.node(), Admin.actor(), "vouch for node " + report.node());
            int replicas = admin.calls().vouch(Vouch.sign(admin.cluster(), authority.epoch(), authority.signingKey(),
                    report.node(), report.boot(), new SecureRandom().nextLong(), false));
            print(new Vouched(report.node(), false, replicas),
                    "Vouched for node " + report.node() + ", for " + Names.count(replicas, "replica") + ".");
        }
        if (withoutArchive) {
            new RecoveryCalls(admin).goOnWithoutArchive(reports.stream()
                    .filter(report -> report.version().newestLevel() >= Build.FIFTH_LEVEL).map(NodeStatus::node)
                    .toList());
        }
        if (!mayServe(status.shard(Shards.DIRECTORY))
                || !admin.record(new Change.Remark("vouch for " + Names.nodes(new TreeSet<>(nodes))
                        + (withoutArchive ? " without the archive" : "")))) {
            noteUnlisted();
        }
    }

    /** After a real run, the results are the nodes' lines. */
    private void show(Salvage.Step step) {
        if (dryRun) {
            print(step, step.describe());
        } else {
            terminal().note(step.describe());
        }
    }

    /** An operator who vouches for one node at a time should not wait for a directory that cannot be back yet. */
    private boolean mayServe(ShardStatus directory) {
        return directory.electorates().stream().allMatch(voters -> voters.stream()
                .filter(node -> nodes.contains(node) || directory.isRecovered(node))
                .count() >= Shards.majority(voters.size()));
    }

    private NodeStatus report(ClusterStatus status, int node) {
        NodeStatus report = status.reports().get(node);
        if (report == null) {
            throw CliException.failed("start node " + node + " first: " + status.silent().get(node));
        }
        if (!acceptLoss && report.replicas().stream().anyMatch(NodeVouch::isEmpty) && report.replicas().stream()
                .allMatch(replica -> replica.recoveryStatus() == RecoveryStatus.RECOVERED || isEmpty(replica))) {
            throw CliException.failed("node " + node + " found its disk empty or damaged, so it cannot be vouched for;"
                    + " `hawser status` says what can be done");
        }
        return report;
    }

    private static boolean isEmpty(ReplicaStatus replica) {
        return replica.recoveryStatus() == RecoveryStatus.EMPTY || replica.isBlank();
    }
}
