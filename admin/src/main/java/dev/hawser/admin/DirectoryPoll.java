package dev.hawser.admin;

import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.wire.WireReader;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the latest directory that two nodes give. Its proof is the directory's whole log, which is too long for a
 * command to replay, so a second witness stands in for it. The lower of their versions counts.
 */
public record DirectoryPoll(AdminClient calls) {
    private static final int LEAST_WITNESSES = 5;
    /** How long a node that may be ahead is waited for, once two others agree. */
    private static final Duration GRACE = Duration.ofMillis(250);

    /**
     * What a poll found. If no two nodes agree, {@code view} is the newest that one gave.
     *
     * @param agreeing the nodes that have this topology, the most advanced first
     */
    public record Result(DirectoryView view, List<Integer> agreeing, Set<Integer> answering) {
        public boolean confirmed() {
            return agreeing.size() >= 2;
        }
    }

    /** Whom to ask about the directory: its members, who hear first, and other nodes if those are few. */
    public static List<Integer> witnesses(Topology topology) {
        List<Integer> hosts = topology.placement(Shards.DIRECTORY).hosts();
        return Stream.concat(hosts.stream(), topology.members().stream().map(NodeEntry::id)).distinct()
                .filter(node -> topology.hasNode(node) && !topology.node(node).removed())
                .limit(Math.max(LEAST_WITNESSES, hosts.size())).toList();
    }

    /** Fetches the directory only if it differs from {@code known}. It asks {@code others} besides the usual nodes. */
    public CompletableFuture<Result> take(@Nullable DirectoryView known, Set<Integer> others) {
        if (known == null) {
            return calls.directoryAt(0).thenCompose(first -> compare(first, others));
        }
        return compare(known, others).thenCompose(
                result -> result.answering().isEmpty()
                        ? take(null, others)
                        : CompletableFuture.completedFuture(result));
    }

    private CompletableFuture<Result> compare(DirectoryView held, Set<Integer> others) {
        Set<Integer> asked = new TreeSet<>(others);
        asked.addAll(witnesses(held.topology()));
        return Answers.until(asked, this::markOf, marks -> newestAgreed(marks.values()).size() >= 2, GRACE)
                .thenCompose(marks -> choose(held, marks.given()));
    }

    private CompletableFuture<DirectoryMark> markOf(int node) {
        return calls.mark(node).thenApply(mark -> {
            WireReader.require(mark.node() == node, "it reports as another node");
            return mark;
        });
    }

    private CompletableFuture<Result> choose(DirectoryView held, Map<Integer, DirectoryMark> marks) {
        List<DirectoryMark> same = newestAgreed(marks.values());
        if (same.isEmpty()) {
            return CompletableFuture.completedFuture(new Result(held, List.of(), Set.of()));
        }
        if (same.getFirst().describes(held)) {
            return CompletableFuture.completedFuture(result(held, same, marks.keySet()));
        }
        return Answers.until(same.stream().map(DirectoryMark::node).toList(), calls::directoryAt,
                views -> views.values().stream().anyMatch(same.getFirst()::describes), Duration.ZERO)
                .thenApply(views -> chooseFetched(views.given(), same, marks.keySet())
                        .orElse(new Result(held, List.of(), marks.keySet())));
    }

    /** While shards move, the directory may have changed since the marks. The copies must then bear each other out. */
    private static Optional<Result> chooseFetched(Map<Integer, DirectoryView> views, List<DirectoryMark> same,
            Set<Integer> answering) {
        List<DirectoryMark> later = newestAgreed(
                views.entrySet().stream().map(each -> DirectoryMark.of(each.getKey(), each.getValue())).toList());
        return Stream.of(same, later).filter(marks -> !marks.isEmpty()).flatMap(marks -> views.values().stream()
                .filter(marks.getFirst()::describes).map(view -> result(view, marks, answering))).findFirst();
    }

    /** The marks of the newest topology that two nodes have, or else of the newest; the most advanced first. */
    private static List<DirectoryMark> newestAgreed(Collection<DirectoryMark> marks) {
        List<DirectoryMark> newestFirst = marks.stream()
                .sorted(Comparator.comparingLong(DirectoryMark::version).reversed()).toList();
        List<Hash> topologies = newestFirst.stream().map(DirectoryMark::topology).toList();
        return Answers.repeated(topologies).or(() -> topologies.stream().findFirst())
                .map(wanted -> newestFirst.stream().filter(mark -> mark.topology().equals(wanted)).toList())
                .orElse(List.of());
    }

    private static Result result(DirectoryView view, List<DirectoryMark> same, Set<Integer> answering) {
        DirectoryMark lower = same.get(Math.min(1, same.size() - 1));
        return new Result(new DirectoryView(lower.version(), lower.tenants(), view.topology()),
                same.stream().map(DirectoryMark::node).toList(), answering);
    }
}
