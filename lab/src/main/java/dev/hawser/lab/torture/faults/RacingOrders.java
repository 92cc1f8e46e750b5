package dev.hawser.lab.torture.faults;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.NodeStatus;
import dev.hawser.cli.InProcess;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Parallel;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.NodeState;
import dev.hawser.lab.torture.history.Line;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Three operators each take a node out at the same instant, while a fourth rotates or moves. Any may be refused. What
 * exits with 0 must hold, and the shards must keep their majorities.
 */
final class RacingOrders {
    private enum Kind {
        REVOKE("keys revoke --node %d"), DRAIN("node drain %d --no-wait"), REMOVE("node remove %d --no-wait"), ROTATE(
                "keys rotate --node %d"), MOVE("shards move --count %d --no-wait");

        final String command;

        Kind(String command) {
            this.command = command;
        }
    }

    private record Order(Kind kind, int node) {
        @Override
        public String toString() {
            return kind.command.formatted(node);
        }
    }

    private RacingOrders() {}

    static void race(Step step) throws IOException, InterruptedException {
        List<Order> orders = draw(step);
        Map<Order, Long> doneAt = new ConcurrentHashMap<>();
        Parallel.forEach(orders.size(), orders, order -> {
            try {
                new InProcess(step.rig.cluster.adminProfile()).run("", order.toString().split(" "));
                doneAt.put(order, step.recorder.now());
                step.note("'" + order + "' done;");
            } catch (CliException refused) {
                step.note("'" + order + "' not done;");
            }
        });
        step.lingerWithWrites();
        ClusterStatus status = step.admin.survey();
        for (Order order : orders) {
            if (order.kind() == Kind.REVOKE) {
                enrolIfRevoked(step, status, order.node(), doneAt.get(order));
            }
        }
        for (Order order : orders) {
            NodeState state = status.topology().node(order.node()).state();
            if (doneAt.containsKey(order) && ((order.kind() == Kind.DRAIN && state == NodeState.ACTIVE)
                    || (order.kind() == Kind.REMOVE && state != NodeState.REMOVED))) {
                throw CliException.failed("'" + order + "' exited with 0, and the node is " + state);
            } else if (order.kind() == Kind.REMOVE && state == NodeState.REMOVED) {
                Retirements.finishRemoval(step, order.node());
            } else if (order.kind() == Kind.REMOVE) {
                step.rig.staying(order.node());
            }
        }
        Changes.restoreAll(step);
    }

    private static List<Order> draw(Step step) {
        List<Order> orders = new ArrayList<>();
        for (int node : step.victims(3)) {
            if (orders.isEmpty() && step.rig.members().size() > Genesis.DEFAULT_REPLICAS && step.random.nextBoolean()) {
                step.mayRemove(node);
                orders.add(new Order(Kind.REMOVE, node));
            } else {
                orders.add(new Order(step.random.nextInt(4) == 0 ? Kind.DRAIN : Kind.REVOKE, node));
            }
        }
        orders.add(new Order(step.random.nextBoolean() ? Kind.ROTATE : Kind.MOVE, orders.getLast().node()));
        return orders;
    }

    /** A revocation that did not finish may still have been ordered. */
    private static void enrolIfRevoked(Step step, ClusterStatus status, int node, @Nullable Long doneAt)
            throws InterruptedException {
        if (doneAt != null) {
            step.recorder.add(new Line.Fence(Line.Fence.Kind.REMOVED, doneAt, step.recorder.now(), Set.of(node)));
        }
        NodeStatus report = status.reports().get(node);
        if (doneAt != null || report == null || report.keyRank() < status.topology().node(node).keyFloor()) {
            step.operate("keys", "enrol", "--node", String.valueOf(node));
        }
    }
}
