package dev.hawser.cli.admin;

import dev.hawser.directory.Change;
import dev.hawser.node.admin.ClusterStatus;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code node remove}. */
@Command(description = "Cut a node off for good, running or not, and rebuild its replicas on other nodes.")
public final class NodeRemove extends AdminCommand {
    record Removed(int node, int shardsMoved, boolean finished) {}

    @Parameters(paramLabel = "N", description = "The node.")
    private int node;

    @Option(names = "--force", description = "Remove it even if a shard loses its majority. That shard may never recover.")
    private boolean force;

    @Mixin
    private Waiting waiting = new Waiting();

    @Override
    protected void run(Admin admin) throws InterruptedException {
        // Taken first, so that no report is older than this version.
        long checkedAt = admin.directory().version();
        ClusterStatus status = admin.status();
        long index;
        if (status.topology().hasNode(node) && status.topology().node(node).removed()) {
            index = status.topology().node(node).since();
        } else {
            member(status.topology(), node);
            if (!force) {
                requireSpare(status, Set.of(node), "Bring those back or drain node " + node
                        + " first; --force removes it regardless.");
            }
            index = admin
                    .order(List.of(force ? Change.RemoveNode.byForce(node) : new Change.RemoveNode(node, checkedAt)));
            admin.awaitSpread(index);
        }
        ProfileFile.refreshSeeds(adminProfile(), admin.directory().topology(), terminal());
        ProfileFile.refreshRetirements(adminProfile(), admin, terminal());
        List<Integer> held = status.topology().hostedShards(node);
        waiting.forMoves(admin, index, held, terminal());
        print(new Removed(node, held.size(), !waiting.noWait), "Removed node " + node + ". "
                + NodeDrain.moved(admin, held.size(), waiting));
    }
}
