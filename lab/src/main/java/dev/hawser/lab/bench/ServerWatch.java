package dev.hawser.lab.bench;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.NodeStatus;
import dev.hawser.admin.ReplicaStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Compares the nodes' reports from before and after a run. It needs an admin credential. */
final class ServerWatch {
    /** @param atNanos about when the nodes made the reports */
    record Sample(Collection<NodeStatus> reports, long atNanos) {}

    private final AdminClient admin;
    private final List<Integer> nodes;

    ServerWatch(AdminClient admin, List<Integer> nodes) {
        this.admin = admin;
        this.nodes = nodes;
    }

    CompletableFuture<Sample> sample() {
        long now = System.nanoTime();
        return admin.reports(nodes).thenApply(answers -> new Sample(answers.given().values(), now));
    }

    /** Null if either sample is empty. A process that is not in both is left out of the CPU time. */
    static Measurement.@Nullable ServerUse between(Sample before, Sample after) {
        if (before.reports().isEmpty() || after.reports().isEmpty()) {
            return null;
        }
        long terms = termsBegun(terms(before), terms(after), Duration.ofNanos(after.atNanos() - before.atNanos()));
        long handOvers = Math.min(terms, handOvers(before, after));
        return new Measurement.ServerUse(terms - handOvers, handOvers,
                (double) growth(cpu(before), cpu(after)).sum() / (after.atNanos() - before.atNanos()));
    }

    /** A recovery makes a shard's term leap. More terms than elections could have begun in that time count as one. */
    static long termsBegun(Map<Integer, Long> before, Map<Integer, Long> after, Duration between) {
        return growth(before, after).map(terms -> terms > between.toMillis() ? 1 : terms).sum();
    }

    /** A node's count ends with its process, so the hand-overs that it took before a restart pass for elections. */
    private static long handOvers(Sample before, Sample after) {
        Map<Integer, NodeStatus> earlier = before.reports().stream()
                .collect(Collectors.toMap(NodeStatus::node, report -> report));
        return after.reports().stream().mapToLong(now -> {
            NodeStatus then = earlier.getOrDefault(now.node(), now);
            return taken(now) - (then.boot() == now.boot() ? taken(then) : 0);
        }).sum();
    }

    private static long taken(NodeStatus report) {
        return report.fitness() == null ? 0 : report.fitness().handOversTaken();
    }

    private static Map<Integer, Long> terms(Sample sample) {
        return sample.reports().stream().flatMap(report -> report.replicas().stream())
                .collect(Collectors.toMap(ReplicaStatus::shard, ReplicaStatus::term, Math::max));
    }

    private static Map<Long, Long> cpu(Sample sample) {
        return sample.reports().stream()
                .collect(Collectors.toMap(NodeStatus::process, NodeStatus::cpuNanos, Math::max));
    }

    private static <K> LongStream growth(Map<K, Long> before, Map<K, Long> after) {
        return after.entrySet().stream()
                .mapToLong(now -> Math.max(0, now.getValue() - before.getOrDefault(now.getKey(), now.getValue())));
    }
}
