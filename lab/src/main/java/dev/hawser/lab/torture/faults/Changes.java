package dev.hawser.lab.torture.faults;

import dev.hawser.cli.admin.Admin;
import dev.hawser.cli.support.CliException;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.NodeState;
import dev.hawser.directory.topology.Topology;
import dev.hawser.lab.torture.rig.Health;
import dev.hawser.lab.torture.rig.Network;
import dev.hawser.protocol.Shards;
import dev.hawser.transport.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;

/** Planned changes, made with the operator's own commands. */
final class Changes {
    private static final Duration REPAIR_PATIENCE = Duration.ofMinutes(2);

    private Changes() {}

    static void rotate(Step step) throws InterruptedException {
        if (step.random.nextBoolean()) {
            step.operate("keys", "rotate", "--all");
        } else {
            step.operate("keys", "rotate", "--node", step.victims(1).getFirst().toString());
        }
    }

    static void rotateAuthority(Step step) throws IOException, InterruptedException {
        if (step.caller.usesRevocationLists()) {
            // As the manual says, such a caller refuses the new authority until it has that one's list.
            step.beginPlannedWork(step.rig.members());
        }
        step.operate("keys", "rotate", "--authority");
        step.renewHttpsTrust();
    }

    static void revoke(Step step) throws IOException, InterruptedException {
        // The profile is read anew, because a rotation of the authority rewrites it.
        try (Admin admin = Admin.connect(step.rig.cluster.adminProfile())) {
            step.workload.revokeACredential(admin);
        }
    }

    /** Revokes a key while one replica of its tenant is cut off, and tries the key there until well past the limit. */
    static void revokeWhileCutOff(Step step) throws IOException, InterruptedException {
        int node = step.replicaOf(step.workload.shardOfRevokedKeys());
        step.note(List.of(node));
        try (Admin admin = Admin.connect(step.rig.cluster.adminProfile())) {
            step.workload.revokeWhileCutOff(admin, node,
                    () -> step.rig.network.set((from, to) -> from == node || to == node ? Network.CUT : 0));
            step.rig.network.heal();
            Health.await(admin, Nemesis.RECOVERY_LIMIT);
        }
        restore(step, node);
    }

    static void move(Step step) throws InterruptedException {
        int shards = step.rig.shards();
        step.operate("shards", "move", "--count", String.valueOf(1 + step.random.nextInt(Math.min(shards, 300))),
                "--first", String.valueOf(step.random.nextInt(shards)));
    }

    static void drain(Step step) throws InterruptedException {
        int node = step.victims(1).getFirst();
        step.operate("node", "drain", String.valueOf(node));
        restore(step, node);
    }

    static void add(Step step) throws IOException, InterruptedException {
        step.rig.buryRemoved();
        NodeSpec node = step.rig.advertised(step.rig.nextNode());
        InetSocketAddress peer = Addresses.parse(node.peer());
        step.operate("node", "add", "--host", peer.getHostString(), "--port", String.valueOf(peer.getPort()), "--zone",
                node.zone(), "--out", step.rig.bundleOf(node.id()).toString());
        step.rig.startAdded(node.id());
        step.aimAtEveryone();
        step.goOnOnceReady(node.id());
        rebalance(step);
    }

    /** Keeps a node away until its replicas have been rebuilt elsewhere, and then brings it back. */
    static void repair(Step step) throws IOException, InterruptedException {
        List<Integer> nodes = step.victims(1);
        int node = nodes.getFirst();
        ProcessFaults.crash(step, nodes);
        long start = System.nanoTime();
        step.requireWrites();
        step.beginPlannedWork(nodes);
        while (!isRepaired(step.admin.survey().topology(), node)) {
            if (System.nanoTime() - start > REPAIR_PATIENCE.toNanos()) {
                throw CliException.failed("the replicas of node " + node + ", which is down, were not rebuilt");
            }
            Thread.sleep(250);
        }
        step.note("rebuilt after " + (System.nanoTime() - start) / 1_000_000 + " ms");
        ProcessFaults.restart(step, nodes);
        step.goOnOnceReady(node);
        restore(step, node);
    }

    /** An absent node keeps only the seats in which any other would give its zone a majority that it did not have. */
    private static boolean isRepaired(Topology topology, int node) {
        String ownZone = topology.node(node).spec().zone();
        return topology.hostedShards(node).stream()
                .map(shard -> topology.placement(shard).current())
                .allMatch(members -> topology.node(node).state() == NodeState.ABSENT
                        && topology.active().stream().filter(spare -> !members.contains(spare.id()))
                                .map(NodeSpec::zone).allMatch(zone -> !zone.equals(ownZone)
                                        && 1 + members.stream()
                                                .filter(member -> topology.node(member).spec().zone().equals(zone))
                                                .count() >= Shards.majority(members.size())));
    }

    /** Gives a node back the replicas that were rebuilt elsewhere while it was away. */
    static void restore(Step step, int node) throws InterruptedException {
        step.operate("node", "restore", String.valueOf(node));
        rebalance(step);
    }

    /** The same for every node that was drained or stayed away, once the cluster is whole. */
    static void restoreAll(Step step) throws InterruptedException {
        Health.await(step.admin, Nemesis.RECOVERY_LIMIT);
        for (NodeEntry node : step.admin.directory().topology().members()) {
            if (node.state() != NodeState.ACTIVE) {
                restore(step, node.id());
            }
        }
    }

    private static void rebalance(Step step) throws InterruptedException {
        step.operate("shards", "rebalance", "--measure", "1");
    }
}
