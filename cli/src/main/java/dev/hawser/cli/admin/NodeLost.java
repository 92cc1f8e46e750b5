package dev.hawser.cli.admin;

import dev.hawser.admin.Answers;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.Names;
import dev.hawser.admin.NodeStatus;
import dev.hawser.admin.ReplicaStatus;
import dev.hawser.admin.ShardStatus;
import dev.hawser.admin.pki.Authority;
import dev.hawser.cli.support.CliException;
import dev.hawser.directory.Build;
import dev.hawser.directory.records.Change;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.LostDisk;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code node lost}. */
@Command(description = "Give your word that a stopped node's disk is gone for good, so that its shards go on without it. Each running node remembers this until it restarts. It needs no quorum. The node counts as one of the minority of disks that a shard may lose.")
public final class NodeLost extends AdminCommand {
    /** Peers take a few seconds to miss a node that has just stopped, and one that still hears it drops the statement. */
    private static final Duration UNTIL_MISSED = Duration.ofSeconds(5);

    record Declared(Set<Integer> lost, List<Integer> serving, List<Integer> down) {}

    @Parameters(paramLabel = "N", arity = "1..*", description = "The nodes.")
    private SortedSet<Integer> nodes = new TreeSet<>();

    @Option(names = "--timeout", paramLabel = "SECONDS", defaultValue = "120", description = "Stop waiting for the shards to serve after this long (default: ${DEFAULT-VALUE}). The statement stands.")
    private int seconds;

    /** A run tells no node twice, since a restart or a recovery must end the statement. */
    private final Set<Integer> asked = new TreeSet<>();

    @Override
    protected void checkUsage() {
        requireRange("--timeout", seconds, 1, Integer.MAX_VALUE);
    }

    @Override
    protected void run(Admin admin) throws InterruptedException {
        Set<Integer> told = declare(admin);
        if (told.isEmpty()) {
            throw CliException.failed("no node took the statement");
        }
        admin.calls().announce(Collections.min(told), Admin.actor(), action());
        ClusterStatus after = awaitShards(admin);
        if (!after.shard(Shards.DIRECTORY).serving() || !admin.record(new Change.Remark(action()))) {
            noteUnlisted();
        }
        List<Integer> serving = shards(after, ShardStatus::serving);
        List<Integer> down = shards(after, shard -> !shard.serving());
        print(new Declared(nodes, serving, down), "Declared " + Names.nodes(nodes) + " lost."
                + (serving.isEmpty() ? "" : " Taking writes: " + Names.shards(serving) + "."));
        if (isWorthWaiting(after)) {
            throw CliException.failed("still no writes to " + Names.shards(down) + " after " + seconds
                    + " s; `hawser status` says why. If a node has restarted meanwhile, run this again");
        }
        if (!down.isEmpty()) {
            terminal().note("Still down: " + Names.shards(down) + ". `hawser status` says what else is needed.");
            exitFailed();
        }
    }

    private ClusterStatus awaitShards(Admin admin) throws InterruptedException {
        Deadline deadline = new Deadline(Duration.ofSeconds(seconds));
        ClusterStatus status = admin.survey();
        while (isWorthWaiting(status) && deadline.pause()) {
            if (!asked.containsAll(status.reports().keySet())) {
                declare(admin);
            }
            status = admin.survey();
        }
        return status;
    }

    private ClusterStatus checkedSurvey(Admin admin) throws InterruptedException {
        ClusterStatus before = surveyOnceMissed(admin, nodes);
        nodes.forEach(node -> requireGone(before, node));
        if (!before.mayLoseMembers()) {
            throw CliException.failed("this needs level 4, and the cluster is at level " + before.level()
                    + "; `hawser status` says what can be done");
        }
        return before;
    }

    private static void requireGone(ClusterStatus status, int node) {
        // One that was removed by force is still a member of the shards that have yet to move.
        if (!status.topology().hasNode(node) || status.topology().hostedShards(node).isEmpty()) {
            member(status.topology(), node);
        }
        if (!status.isGone(node)) {
            throw CliException.failed("node " + node + " is running: "
                    + (status.reports().containsKey(node) ? "it answers this command" : "other nodes hear it")
                    + ". A running node takes part by itself, even with an empty disk");
        }
    }

    /** Tells the nodes that answer for the first time, and returns those that took it. An old or empty disk may refuse. */
    private Set<Integer> declare(Admin admin) throws InterruptedException {
        ClusterStatus status = checkedSurvey(admin);
        List<Integer> fresh = status.reports().values().stream()
                .filter(report -> asked.add(report.node()) && !wouldCountAnEmptyDisk(report))
                .map(NodeStatus::node).toList();
        Authority authority = admin.authority();
        SecureRandom random = new SecureRandom();
        Answers<byte[]> answers = Admin.await(admin.calls().declareLost(fresh, told -> {
            long boot = Objects.requireNonNull(status.reports().get(told)).boot();
            return nodes.stream().map(node -> LostDisk.sign(admin.cluster(), authority.epoch(), authority.signingKey(),
                    node, boot, random.nextLong())).toList();
        }));
        answers.failed().forEach((node, why) -> terminal().note("hawser: node " + node + " did not take it: " + why));
        return answers.given().keySet();
    }

    /** On a node's first start, the release before takes the statement as leave to begin its shards from nothing. */
    private static boolean wouldCountAnEmptyDisk(NodeStatus report) {
        return report.version().newestLevel() < Build.FIFTH_LEVEL
                && report.replicas().stream().anyMatch(ReplicaStatus::isBlank);
    }

    private String action() {
        return "declare " + Names.nodes(nodes) + " lost";
    }

    private boolean isWorthWaiting(ClusterStatus status) {
        Predicate<Integer> isLate = node -> !nodes.contains(node) && status.silent().containsKey(node)
                && !status.isGone(node);
        return !returning(status).isEmpty()
                || !shards(status, shard -> !shard.serving() && shard.voters().stream().anyMatch(isLate)).isEmpty();
    }

    /** The shards that are down, and need nothing more. */
    private List<Integer> returning(ClusterStatus status) {
        return shards(status, shard -> {
            if (shard.serving()) {
                return false;
            }
            List<Integer> gone = status.couldGoOnWithout(shard);
            return (!gone.isEmpty() && nodes.containsAll(gone)) || !status.needsAnOperator(shard.id());
        });
    }

    private List<Integer> shards(ClusterStatus status, Predicate<ShardStatus> wanted) {
        return status.allShards().stream().filter(shard -> !Collections.disjoint(nodes, shard.placement().hosts()))
                .filter(wanted).map(ShardStatus::id).toList();
    }

    /** Gives their peers a few seconds to miss those of the nodes that do not answer. */
    static ClusterStatus surveyOnceMissed(Admin admin, Collection<Integer> nodes) throws InterruptedException {
        Deadline deadline = new Deadline(UNTIL_MISSED);
        ClusterStatus status = admin.survey();
        while (!nodes.stream().filter(status.silent()::containsKey).allMatch(status::isMissedByAll)
                && deadline.pause()) {
            status = admin.survey();
        }
        return status;
    }
}
