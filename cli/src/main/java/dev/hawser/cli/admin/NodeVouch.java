package dev.hawser.cli.admin;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Names;
import dev.hawser.admin.NodeStatus;
import dev.hawser.admin.ShardStatus;
import dev.hawser.admin.pki.Authority;
import dev.hawser.cli.support.CliException;
import dev.hawser.directory.records.Change;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.protocol.quorum.Vouch;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code node vouch}. */
@Command(description = "Give your word that a restarted node's disk was not restored from a copy, so that its shards can go on without a member that stays away. It needs no quorum, and lasts until the node's next start.")
public final class NodeVouch extends AdminCommand {
    record Vouched(int node, boolean acceptLoss, int replicas) {}

    @Parameters(paramLabel = "N", arity = "1..*", description = "The nodes.")
    private List<Integer> nodes = new ArrayList<>();

    @Option(names = "--accept-loss", description = "Go on without what an emptied or damaged disk held. Acknowledged events may be lost for good.")
    private boolean acceptLoss;

    @Option(names = "--timeout", paramLabel = "SECONDS", defaultValue = "600", description = "After a loss, stop waiting for the archive after this long (default: ${DEFAULT-VALUE}). The vouch stands.")
    private int seconds;

    @Override
    protected void checkUsage() {
        requireRange("--timeout", seconds, 1, Integer.MAX_VALUE);
    }

    @Override
    protected void run(Admin admin) throws InterruptedException {
        ClusterStatus first = admin.survey();
        // Before anything is given up.
        nodes.forEach(node -> report(first, node));
        Salvage salvage = new Salvage(admin, nodes, terminal());
        ClusterStatus status = acceptLoss ? salvage.fallBack(first) : first;
        List<Integer> spared = Salvage.stranded(status);
        List<NodeStatus> reports = nodes.stream().distinct().map(node -> report(status, node)).toList();
        Authority authority = admin.authority();
        ToIntFunction<NodeStatus> vouch = report -> admin.calls().vouch(Vouch.sign(admin.cluster(), authority.epoch(),
                authority.signingKey(), report.node(), report.boot(), new SecureRandom().nextLong(), acceptLoss),
                acceptLoss
                        ? Stream.concat(spared.stream(), Salvage.movedOn(status, report.node())).distinct().toList()
                        : spared);
        String action = acceptLoss ? "accept the loss on " : "vouch for ";
        for (NodeStatus report : reports) {
            admin.calls().announce(report.node(), Admin.actor(), action + "node " + report.node());
            int replicas = vouch.applyAsInt(report);
            print(new Vouched(report.node(), acceptLoss, replicas),
                    (acceptLoss ? "Accepted the loss on node " : "Vouched for node ")
                            + report.node() + ", for " + Names.count(replicas, "replica") + ".");
        }
        if (acceptLoss) {
            salvage.repeat(reports, spared, vouch);
            salvage.recall(status);
        }
        if (!mayServe(status.shard(Shards.DIRECTORY))
                || !admin.record(new Change.Remark(action + Names.nodes(new TreeSet<>(nodes))))) {
            noteUnlisted();
        }
        // Also those that serve already, so that running this again cannot succeed where it has just failed.
        salvage.awaitArchived(status, shard -> acceptLoss || shard.isDownAfterALoss(), seconds);
    }

    /** An operator who vouches for one node at a time should not wait for a directory that cannot be back yet. */
    private boolean mayServe(ShardStatus directory) {
        return acceptLoss || directory.electorates().stream().allMatch(voters -> voters.stream()
                .filter(node -> nodes.contains(node) || directory.isRecovered(node))
                .count() >= Shards.majority(voters.size()));
    }

    private NodeStatus report(ClusterStatus status, int node) {
        member(status.topology(), node);
        NodeStatus report = status.reports().get(node);
        if (report == null) {
            throw CliException.failed("start node " + node + " first: " + status.silent().get(node));
        }
        if (!acceptLoss && count(report, RecoveryStatus.EMPTY) > 0 && count(report, RecoveryStatus.UNVERIFIED) == 0) {
            throw CliException.failed("node " + node + " found its disk empty or damaged, so it cannot be vouched for;"
                    + " `hawser status` says what can be done");
        }
        return report;
    }

    private static int count(NodeStatus report, RecoveryStatus recoveryStatus) {
        return (int) report.replicas().stream().filter(replica -> replica.recoveryStatus() == recoveryStatus).count();
    }
}
