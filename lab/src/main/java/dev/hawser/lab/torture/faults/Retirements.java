package dev.hawser.lab.torture.faults;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.client.Profile;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.liar.Liar;
import dev.hawser.lab.torture.load.Bystanders;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** Commands that end the trust in a node's key, most while a {@link Liar} with that key answers at the node's addresses. */
final class Retirements {
    private Retirements() {}

    /** The liar stays until the next node is added. The node itself is left to stop, and is still sent requests. */
    static void remove(Step step) throws IOException, InterruptedException {
        int node = step.busiestLeader();
        step.mayRemove(node);
        againstALiar(step, node, _ -> finishRemoval(step, node));
    }

    /** As the manual retires a node, with no liar. */
    static void drainAndRemove(Step step) throws InterruptedException {
        int node = step.busiestLeader();
        step.beginPlannedWork(List.of());
        step.operate("node", "drain", String.valueOf(node));
        step.beginPlannedWork(List.of(node));
        step.caller.awaitCallsBefore(step.recorder.now());
        step.mayRemove(node);
        finishRemoval(step, node);
    }

    /** With no drain, and no liar. */
    static void removeHonest(Step step) throws InterruptedException {
        int node = step.busiestLeader();
        step.mayRemove(node);
        step.beginEviction(node);
        step.operate("node", "remove", String.valueOf(node), "--no-wait");
        step.await("some member has not heard that node " + node + " is removed",
                () -> allHaveHeard(step.admin.survey(), node));
        step.beginPlannedWork(List.of(node));
        finishRemoval(step, node);
    }

    private static boolean allHaveHeard(ClusterStatus status, int node) {
        NodeEntry entry = status.topology().node(node);
        return entry.removed() && status.silent().isEmpty()
                && status.reports().values().stream().allMatch(report -> report.directoryVersion() >= entry.since());
    }

    static void finishRemoval(Step step, int node) throws InterruptedException {
        step.operate("node", "remove", String.valueOf(node));
        step.recorder.add(new Line.Fence(Line.Fence.Kind.REMOVED, step.recorder.now(), Long.MAX_VALUE, Set.of(node)));
        step.rig.removed(node);
    }

    /** The node then gets its addresses back, and a new key. */
    static void revokeKeys(Step step) throws IOException, InterruptedException {
        int node = step.busiestLeader();
        againstALiar(step, node, _ -> step.operate("keys", "revoke", "--node", String.valueOf(node)));
        step.rig.dismissLiar(node);
        step.operate("keys", "enrol", "--node", String.valueOf(node));
        step.aimAtEveryone();
    }

    private static void againstALiar(Step step, int node, FaultKind.Action retire)
            throws IOException, InterruptedException {
        Profile admin = Profile.load(step.rig.cluster.adminProfile());
        Liar liar = new Liar(step.rig.listening(node), step.rig.cluster.node(node).config(), admin, step.recorder);
        step.rig.install(node, liar);
        step.aimAtEveryone();
        step.rig.network.divert(node, liar.clientPort(), liar.httpsPort());
        try (Bystanders bystanders = step.workload.bystanders(step.shardLedBy(node), step.rig.advertised(node), admin,
                step.rig.folder)) {
            liar.hold();
            bystanders.pause();
            retire.on(step);
            liar.lieToClients();
            step.renewHttpsTrust();
            liar.lieToHttpsCallers();
            bystanders.wake();
        }
    }
}
