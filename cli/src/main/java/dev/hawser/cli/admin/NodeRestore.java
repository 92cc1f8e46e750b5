package dev.hawser.cli.admin;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.cli.support.CliException;
import dev.hawser.directory.placement.Planner;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeState;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code node restore}. */
@Command(description = "Put a drained node, or one that was away, back to work, and give it its share of the shards.")
public final class NodeRestore extends AdminCommand {
    record Restored(int node, int shardsMoved, boolean finished) {}

    @Parameters(paramLabel = "N", description = "The node.")
    private int node;

    @Mixin
    private Waiting waiting = new Waiting();

    @Override
    protected void run(Admin admin) throws InterruptedException {
        ClusterStatus status = admin.status();
        member(status.topology(), node);
        if (status.silent().containsKey(node)) {
            throw CliException.failed("start node " + node + " first: " + status.silent().get(node));
        }
        // Even for a node that looks active, since a drain may be under way.
        admin.awaitSpread(admin.order(List.of(new Change.RestoreNode(node))));
        int moved = new Mover(admin, waiting, terminal())
                .run((now, down) -> Planner.rebalance(now, down, _ -> 1), move -> move.target().contains(node))
                .size();
        if (member(admin.directory().topology(), node).state() != NodeState.ACTIVE) {
            throw CliException.failed("node " + node + " was taken out of service again meanwhile");
        }
        print(new Restored(node, moved, !waiting.noWait),
                "Restored node " + node + ". " + Mover.summary(moved, waiting));
    }
}
