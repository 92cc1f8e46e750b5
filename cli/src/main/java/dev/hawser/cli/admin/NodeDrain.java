package dev.hawser.cli.admin;

import dev.hawser.admin.ArchiveSummary;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.Names;
import dev.hawser.admin.Sparing;
import dev.hawser.cli.support.CliException;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeState;
import dev.hawser.directory.topology.Topology;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code node drain}. */
@Command(description = "Move every shard off a node, which serves them meanwhile. It gets no more until it is restored.")
public final class NodeDrain extends AdminCommand {
    record Drained(int node, int shardsMoved, boolean finished) {}

    @Parameters(paramLabel = "N", description = "The node.")
    private int node;

    @Mixin
    private Waiting waiting = new Waiting();

    @Override
    protected void run(Admin admin) throws InterruptedException {
        Judgement<Change> drain = Judgement.order(admin, () -> Judgement.patientLook(admin, this::sparing), status -> {
            requireSpare(sparing(status), "Bring those back, or add a node first.");
            return Mover.departure(Mover.successors(status, node), new Change.DrainNode(node));
        });
        List<Integer> held = drain.status().topology().hostedShards(node);
        waiting.forMoves(admin, drain.index(), held, terminal());
        if (!waiting.noWait && ArchiveSummary.of(drain.status()).location() != null) {
            awaitReadBack(admin, drain.status());
        }
        Topology after = admin.directory().topology();
        if (after.node(node).state() == NodeState.ACTIVE) {
            throw CliException.failed("node " + node + " was restored meanwhile, so it is not drained");
        }
        if (!waiting.noWait && !after.hostedShards(node).isEmpty()) {
            throw CliException.failed("node " + node + " still holds " + Names.shards(after.hostedShards(node))
                    + "; run the command again");
        }
        print(new Drained(node, held.size(), !waiting.noWait),
                (waiting.noWait ? "Draining node " : "Drained node ") + node + ". "
                        + moved(admin, held.size(), waiting));
    }

    /** A node that was down from the start is not waited for, but one that restarts meanwhile is. */
    private void awaitReadBack(Admin admin, ClusterStatus before) throws InterruptedException {
        Deadline deadline = waiting.deadline();
        boolean wasUp = before.reports().containsKey(node);
        while (true) {
            ClusterStatus status = Waiting.outlast(deadline, admin::status);
            boolean isUp = status.reports().containsKey(node);
            wasUp |= isUp;
            List<Integer> left = status.lastCopies(node);
            if ((left.isEmpty() && (isUp || !wasUp)) || status.topology().node(node).state() != NodeState.DRAINING) {
                return;
            }
            if (!wasUp) {
                throw CliException.failed("its shards have moved, but " + lastCopies(status, node)
                        + ". Start it and run this again. If its disk is gone for good, run `hawser node remove " + node
                        + " --gone`");
            }
            terminal().progress("reading " + Names.count(left.size(), "shard") + " back from the archive");
            if (!deadline.pause()) {
                throw CliException.failed((isUp ? lastCopies(status, node) : "node " + node + " no longer answers")
                        + ", so it is not drained after " + waiting.seconds
                        + " s; the drain goes on, and `hawser status` says what it waits for");
            }
        }
    }

    static String lastCopies(ClusterStatus status, int node) {
        String shards = Names.shards(status.lastCopies(node));
        return status.reports().containsKey(node)
                ? "only node " + node + " and the archive are known to keep some events of " + shards
                        + ", and the node has yet to read them back"
                : "node " + node
                        + " does not answer, and may keep the last copies outside the archive of some events of "
                        + shards;
    }

    private Sparing sparing(ClusterStatus status) {
        member(status.topology(), node);
        return Sparing.ofDrain(status, node, Mover.successors(status, node));
    }

    /** Says where a leaving node's shards went, and warns if they now have fewer members. */
    static String moved(Admin admin, int shards, Waiting waiting) {
        Topology topology = admin.directory().topology();
        int fewest = topology.placements().stream().mapToInt(each -> each.target().size()).min().orElseThrow();
        return fewest < topology.replicas()
                ? "Shards have " + Names.count(fewest, "member") + " until `hawser node add` gives them more."
                : (waiting.noWait ? "Moving " : "Moved ") + Names.count(shards, "replica") + " to other nodes.";
    }
}
