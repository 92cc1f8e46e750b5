package dev.hawser.cli.admin;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Names;
import dev.hawser.directory.records.Change;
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
        ClusterStatus status = admin.status();
        Topology topology = status.topology();
        member(topology, node);
        List<Integer> held = topology.hostedShards(node);
        waiting.forMoves(admin, admin.order(Mover.departure(status, node, new Change.DrainNode(node))), held,
                terminal());
        print(new Drained(node, held.size(), !waiting.noWait),
                (waiting.noWait ? "Draining node " : "Drained node ") + node + ". "
                        + moved(admin, held.size(), waiting));
    }

    /** Says where a leaving node's shards went, and warns if they now have fewer members. */
    static String moved(Admin admin, int shards, Waiting waiting) {
        Topology topology = admin.directory().topology();
        int active = topology.active().size();
        return active < topology.replicas()
                ? "Shards have " + Names.count(active, "member") + " until `hawser node add` gives them more."
                : (waiting.noWait ? "Moving " : "Moved ") + Names.count(shards, "replica") + " to other nodes.";
    }
}
