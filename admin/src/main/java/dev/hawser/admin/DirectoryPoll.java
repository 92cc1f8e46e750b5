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
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the directory as a majority of its members give it, at a version that a majority has reached. Its proof is the
 * directory's whole log, which is too long for a command to replay.
 */
public record DirectoryPoll(AdminClient calls) {
    private static final int LEAST_WITNESSES = 5;
    /** How long a node that may be ahead is waited for, once a majority agrees. */
    private static final Duration GRACE = Duration.ofMillis(250);

    /**
     * What a poll found. Unless it is {@code confirmed} by a majority, {@code view} is the newest that two nodes gave, or
     * else one.
     *
     * @param agreeing the nodes that have this topology, the most advanced first
     */
    public record Result(DirectoryView view, boolean confirmed, List<Integer> agreeing, Set<Integer> answering) {}

    /** Whom to ask about the directory: its members, who hear first, and other nodes if those are few. */
    private static List<Integer> witnesses(Topology topology) {
        List<Integer> hosts = topology.placement(Shards.DIRECTORY).hosts();
        return Stream.concat(hosts.stream(), topology.members().stream().map(NodeEntry::id)).distinct()
                .filter(node -> topology.hasNode(node) && !topology.node(node).removed())
                .limit(Math.max(LEAST_WITNESSES, hosts.size())).toList();
    }

    /** Fetches the directory only if it differs from {@code known}. */
    public CompletableFuture<Result> take(@Nullable DirectoryView known) {
        return fetch(known).thenApply(result -> {
            calls.confirmed = result.confirmed() ? result.view() : null;
            return result;
        });
    }

    private CompletableFuture<Result> fetch(@Nullable DirectoryView known) {
        if (known == null) {
            return calls.directoryAt(0).thenCompose(first -> compare(first));
        }
        return compare(known).thenCompose(
                result -> result.answering().isEmpty()
                        ? fetch(null)
                        : CompletableFuture.completedFuture(result));
    }

    private CompletableFuture<Result> compare(DirectoryView held) {
        DirectoryQuorum quorum = calls.quorum();
        Set<Integer> asked = new TreeSet<>(quorum.members());
        asked.addAll(witnesses(held.topology()));
        return Answers
                .until(asked, this::markOf,
                        marks -> quorum.isAmong(
                                nodes(newestAgreed(marks.values()).stream().filter(mark -> !mark.outdated()).toList())),
                        GRACE)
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
            return CompletableFuture.completedFuture(new Result(held, false, List.of(), Set.of()));
        }
        if (same.getFirst().describes(held)) {
            return CompletableFuture.completedFuture(result(held, same, marks.keySet()));
        }
        return Answers.until(nodes(same), calls::directoryAt,
                views -> views.values().stream().anyMatch(same.getFirst()::describes), Duration.ZERO)
                .thenApply(views -> chooseFetched(views.given(), same, marks.keySet())
                        .orElse(new Result(held, false, List.of(), marks.keySet())));
    }

    /** While shards move, the directory may have changed since the marks. The copies must then bear each other out. */
    private Optional<Result> chooseFetched(Map<Integer, DirectoryView> views, List<DirectoryMark> same,
            Set<Integer> answering) {
        List<DirectoryMark> later = newestAgreed(
                views.entrySet().stream().map(each -> DirectoryMark.of(each.getKey(), each.getValue())).toList());
        return Stream.of(same, later).filter(marks -> !marks.isEmpty()).flatMap(marks -> views.values().stream()
                .filter(marks.getFirst()::describes).map(view -> result(view, marks, answering))).findFirst();
    }

    /** The marks of the topology that {@link Result} describes, the most advanced first. */
    private List<DirectoryMark> newestAgreed(Collection<DirectoryMark> given) {
        // Emptied nodes stay where they began while nobody has what their bundles pin. They must not outvote a node that has more.
        long newest = given.stream().mapToLong(DirectoryMark::version).max().orElse(0);
        List<DirectoryMark> marks = given.stream().filter(mark -> !mark.outdated() || mark.version() == newest)
                .toList();
        List<DirectoryMark> newestFirst = marks.stream()
                .sorted(Comparator.comparingLong(DirectoryMark::version).reversed()).toList();
        List<Hash> topologies = newestFirst.stream().map(DirectoryMark::topology).toList();
        return calls.quorum()
                .agreed(marks.stream().collect(Collectors.toMap(DirectoryMark::node, DirectoryMark::topology)))
                .or(() -> Answers.repeated(topologies)).or(() -> topologies.stream().findFirst())
                .map(wanted -> newestFirst.stream().filter(mark -> mark.topology().equals(wanted)).toList())
                .orElse(List.of());
    }

    private Result result(DirectoryView view, List<DirectoryMark> same, Set<Integer> answering) {
        DirectoryQuorum quorum = calls.quorum();
        List<Integer> nodes = nodes(same);
        OptionalInt deciding = IntStream.range(0, nodes.size()).filter(at -> quorum.isAmong(nodes.subList(0, at + 1)))
                .findFirst();
        DirectoryMark reached = same.get(deciding.orElse(Math.min(1, same.size() - 1)));
        return new Result(
                new DirectoryView(reached.version(), reached.tenants(), view.topology(), reached.leaderZones()),
                deciding.isPresent(), nodes, answering);
    }

    private static List<Integer> nodes(List<DirectoryMark> marks) {
        return marks.stream().map(DirectoryMark::node).toList();
    }
}
