package dev.hawser.sim.faults;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.DirectoryView;
import dev.hawser.admin.NodeHistories;
import dev.hawser.admin.NodeStatus;
import dev.hawser.admin.NodeVersion;
import dev.hawser.admin.ReplicaStatus;
import dev.hawser.directory.Directory;
import dev.hawser.directory.placement.KeptLogs;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.engine.Engine;
import dev.hawser.engine.NodeReport;
import dev.hawser.engine.NodeReport.ReplicaReport;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Scheduler;
import dev.hawser.sim.world.World;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Asks nodes as a command does, so that the commands' own decisions can be made on what they say. Time passes in each call. */
public record Survey(World world) {
    private static final long PATIENCE = 3 * Scheduler.SECOND;

    public ClusterStatus look() {
        return look(world.network.running());
    }

    /** Any other node is silent, and so is one that answers too late. Removed nodes count for nothing. At least one must be given. */
    public ClusterStatus look(List<Boot> inReach) {
        List<Boot> nodes = List.copyOf(inReach);
        return status(nodes, ask(nodes, Engine::report, PATIENCE));
    }

    /**
     * The same with no wait, for a fault that strikes while time passes. Each node must run once at most.
     *
     * @param reporting is told of each node as it answers
     */
    void lookMeanwhile(Consumer<Boot> reporting, Consumer<ClusterStatus> then) {
        List<Boot> nodes = List.copyOf(world.network.running());
        Map<Integer, NodeReport> given = new TreeMap<>();
        CompletableFuture<?> all = CompletableFuture
                .allOf(nodes.stream().map(boot -> boot.engine().report().thenAccept(report -> {
                    given.put(boot.node(), report);
                    reporting.accept(boot);
                })).toArray(CompletableFuture<?>[]::new)).exceptionally(_ -> null);
        world.scheduler.after(PATIENCE, () -> all.complete(null));
        var _ = all.thenRun(() -> world.scheduler.after(0, () -> then.accept(status(nodes, given))));
    }

    private static ClusterStatus status(List<Boot> nodes, Map<Integer, NodeReport> given) {
        List<Boot> answering = nodes.stream().filter(boot -> given.containsKey(boot.node())).toList();
        Directory best = bestDirectory(answering.isEmpty() ? nodes : answering);
        Map<Integer, NodeStatus> reports = answering.stream()
                .filter(boot -> !best.topology().hasNode(boot.node()) || !best.topology().node(boot.node()).removed())
                .collect(Collectors.toMap(Boot::node,
                        boot -> status(Objects.requireNonNull(given.get(boot.node())), boot.engine().directory())));
        return new ClusterStatus(new DirectoryView(best.version(), 0, best.topology()), reports,
                best.topology().members().stream().map(NodeEntry::id).filter(node -> !reports.containsKey(node))
                        .collect(Collectors.toMap(node -> node, _ -> "no answer")));
    }

    static Directory bestDirectory(List<Boot> nodes) {
        return nodes.stream().map(boot -> boot.engine().directory()).max(Comparator.comparingLong(Directory::version))
                .orElseThrow();
    }

    /** By node, of those that answer in time. */
    <T> Map<Integer, T> ask(List<Boot> nodes, Function<Engine, CompletableFuture<T>> call, long patience) {
        Map<Integer, T> answers = new TreeMap<>();
        for (Boot boot : nodes) {
            var _ = call.apply(boot.engine()).thenAccept(answer -> answers.put(boot.node(), answer));
        }
        world.scheduler.runUntil(() -> answers.size() == nodes.size(), patience);
        return new TreeMap<>(answers);
    }

    /** It leaves out the archive, and what is only shown. */
    private static NodeStatus status(NodeReport report, Directory directory) {
        List<ReplicaReport> replicas = report.replicas();
        NodeHistories histories = new NodeHistories(
                replicas.stream().collect(Collectors.toMap(ReplicaReport::shard, ReplicaReport::history)),
                replicas.stream().filter(ReplicaReport::outdated).map(ReplicaReport::shard).collect(Collectors.toSet()),
                report.lossAccepted());
        return new NodeStatus(report.node(), report.boot(), report.keyRank(), report.directoryVersion(), 0, 0, 0, false,
                report.unreachable(), Map.of(), Map.of(), List.of(), status(replicas),
                new NodeVersion("", directory.build().newestLevel(), directory.level()), report.damaged(), null, 0,
                null,
                report.backfilling(), status(report.formerReplicas()), null, histories, List.of(), KeptLogs.NONE,
                List.of(), report.cutOffFromDirectory(), report.scanningDeltas());
    }

    private static List<ReplicaStatus> status(List<ReplicaReport> replicas) {
        return replicas.stream()
                .map(each -> new ReplicaStatus(each.shard(), each.leader(), each.term(), each.recoveryStatus(),
                        each.writable(), each.configuration(), each.committed().index(), each.last()))
                .toList();
    }
}
