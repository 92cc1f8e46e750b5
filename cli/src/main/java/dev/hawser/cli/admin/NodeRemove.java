package dev.hawser.cli.admin;

import dev.hawser.admin.ArchiveSummary;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Names;
import dev.hawser.admin.NodeArchive;
import dev.hawser.admin.Sparing;
import dev.hawser.cli.support.CliException;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeState;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.Shards;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code node remove}. */
@Command(description = "Cut a node off for good, running or not, and rebuild its replicas on other nodes. Returns once no client can believe it.")
public final class NodeRemove extends AdminCommand {
    record Removed(int node, int shardsMoved, boolean finished, Set<Integer> awaited) {}

    @Parameters(paramLabel = "N", description = "The node.")
    private int node;

    @Option(names = "--force", description = "Remove it even if a shard loses its majority, and so may never recover, or if it may have the last sound copies of archived events.")
    private boolean force;

    @Option(names = "--gone", description = "Give your word that the disk of a node that is down is gone for good. Without it, such a node is not removed while it may have the last sound copies of archived events.")
    private boolean gone;

    @Mixin
    private Waiting waiting = new Waiting();

    @Override
    protected void run(Admin admin) throws InterruptedException {
        ClusterStatus status = Judgement.order(admin,
                () -> force ? admin.status() : Judgement.lookWhile(admin, this::mayPass),
                this::decide).status();
        Topology topology = Waiting.outlast(waiting.deadline(), admin::directory).topology();
        long index = topology.node(node).since();
        ProfileFile.refreshSeeds(adminProfile(), topology, terminal());
        List<Integer> held = status.topology().hostedShards(node);
        if (waiting.noWait) {
            TrustFiles.refresh(admin, adminProfile(), terminal());
            print(new Removed(node, held.size(), false, Set.of()), "Ordered the removal of node " + node
                    + ". It is not yet complete, and clients may still believe the node: run this again without"
                    + " --no-wait to wait for that. " + NodeDrain.moved(admin, held.size(), waiting));
            return;
        }
        Retirement retirement = Waiting.outlast(waiting.deadline(), () -> {
            Retirement begun = new Retirement(admin, topology, index, Set.of(node), Set.of(node));
            begun.confirm();
            return begun;
        });
        TrustFiles.refresh(admin, adminProfile(), terminal());
        if (!retirement.awaited().isEmpty()) {
            print(new Removed(node, held.size(), false, retirement.awaited()),
                    "Ordered the removal of node " + node + ". "
                            + Retirement.whyIncomplete(retirement.awaited(), "hawser node remove " + node));
            exitFailed();
            return;
        }
        waiting.forMoves(admin, index, held, terminal());
        print(new Removed(node, held.size(), retirement.complete(), Set.of()), "Removed node " + node + ". "
                + NodeDrain.moved(admin, held.size(), waiting) + "\n" + TrustFiles.HAND_OUT);
    }

    /** Members trim at different moments, so one may have last copies for a few seconds. */
    private boolean mayPass(ClusterStatus status) {
        if (!status.topology().hasNode(node) || status.topology().node(node).removed()) {
            return false;
        }
        return Sparing.ofStop(status, Set.of(node)).mayPass() || (gone
                ? !status.isGone(node)
                : status.reports().containsKey(node) && !status.lastCopies(node).isEmpty());
    }

    /** A node that is removed already is only waited for. */
    private List<Change> decide(ClusterStatus status) {
        if (status.topology().hasNode(node) && status.topology().node(node).removed()) {
            return List.of();
        }
        member(status.topology(), node);
        if (!force) {
            requireSpare(Sparing.ofStop(status, Set.of(node)),
                    "Bring those back or drain node " + node + " first; --force removes it regardless.");
            requireNoDrainUnderWay(status);
            requireNoLastCopies(status);
        }
        return Mover.departure(Mover.successors(status, node),
                force ? Change.RemoveNode.byForce(node) : new Change.RemoveNode(node, status.directory().version()));
    }

    private void requireNoLastCopies(ClusterStatus status) {
        if (gone && !status.isGone(node)) {
            throw CliException.failed("node " + node + " is running, so leave out --gone");
        }
        if (!gone && !status.lastCopies(node).isEmpty()) {
            throw CliException.failed(NodeDrain.lastCopies(status, node) + (status.reports().containsKey(node)
                    ? ". Run `hawser node drain " + node + "`, which waits until it has; --force removes it regardless."
                    : ". Start it and run `hawser node drain " + node
                            + "`. If its disk is gone for good, add --gone."));
        }
    }

    /** A drain waits while the archive cannot be read back, and a removal would then give up what it waits for. */
    private void requireNoDrainUnderWay(ClusterStatus status) {
        ArchiveSummary archive = ArchiveSummary.of(status);
        List<Integer> archived = status.topology().hostedShards(node).stream().filter(shard -> {
            NodeArchive.Shard measured = archive.shards().get(shard);
            return shard != Shards.DIRECTORY && (measured == null || measured.archived() > 0);
        }).toList();
        if (status.topology().node(node).state() == NodeState.DRAINING && status.reports().containsKey(node)
                && archive.location() != null && !archived.isEmpty()) {
            throw CliException.failed("node " + node + "'s drain of " + Names.shards(archived)
                    + " has not ended, and it may have the last copies of events that the archive has damaged."
                    + " Wait for it, and see `hawser archive status`; --force removes it regardless.");
        }
    }
}
