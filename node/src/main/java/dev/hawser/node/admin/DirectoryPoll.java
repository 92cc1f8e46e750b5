package dev.hawser.node.admin;

import dev.hawser.directory.NodeEntry;
import dev.hawser.directory.Topology;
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
        return Answers.until(asked, this::markOf, marks -> agreed(marks.values()).isPresent(), GRACE)
                .thenCompose(marks -> choose(held, marks.given()));
    }

    private CompletableFuture<DirectoryMark> markOf(int node) {
        return calls.mark(node).thenApply(mark -> {
            WireReader.require(mark.node() == node, "it reports as another node");
            return mark;
        });
    }

    private static Optional<Hash> agreed(Collection<DirectoryMark> marks) {
        return Answers.repeated(marks.stream().map(DirectoryMark::topology).toList());
    }

    private CompletableFuture<Result> choose(DirectoryView held, Map<Integer, DirectoryMark> marks) {
        List<DirectoryMark> newestFirst = marks.values().stream()
                .sorted(Comparator.comparingLong(DirectoryMark::version).reversed()).toList();
        if (newestFirst.isEmpty()) {
            return CompletableFuture.completedFuture(new Result(held, List.of(), Set.of()));
        }
        Hash wanted = agreed(newestFirst).orElse(newestFirst.getFirst().topology());
        List<DirectoryMark> same = newestFirst.stream().filter(mark -> mark.topology().equals(wanted)).toList();
        DirectoryMark lower = same.get(Math.min(1, same.size() - 1));
        List<Integer> agreeing = same.stream().map(DirectoryMark::node).toList();
        return fetch(held, wanted, agreeing).thenApply(view -> matches(view, wanted)
                ? new Result(new DirectoryView(lower.version(), lower.tenants(), view.topology()), agreeing,
                        marks.keySet())
                : new Result(view, List.of(), marks.keySet()));
    }

    /** Ends with the last copy that it got if none matches, as happens when the directory has just moved on. */
    private CompletableFuture<DirectoryView> fetch(DirectoryView held, Hash wanted, List<Integer> from) {
        if (from.isEmpty() || matches(held, wanted)) {
            return CompletableFuture.completedFuture(held);
        }
        return calls.directoryAt(from.getFirst()).exceptionally(_ -> held)
                .thenComposeAsync(view -> fetch(view, wanted, from.subList(1, from.size())));
    }

    private static boolean matches(DirectoryView view, Hash wanted) {
        return DirectoryMark.digest(view.topology()).equals(wanted);
    }
}
