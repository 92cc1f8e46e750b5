package dev.hawser.engine.recovery;

import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.Placement;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where one shard is to go on, by what the nodes in reach have of it. The command and the simulator both use it.
 *
 * @param copies by node, former members' included
 * @param source the node whose log is chosen
 */
public record RecoveryPlan(int shard, Placement placement, Map<Integer, LogCopy> copies, int source) {
    public static final String BEFORE_A_PURGE = "from before the last `hawser archive purge`. The archive has more, so restore the"
            + " cluster from it with `hawser cluster restore`";
    /** Raft's order of logs. */
    private static final Comparator<LogCopy> BEST_LAST = Comparator.<LogCopy>comparingLong(copy -> copy.last().term())
            .thenComparingLong(copy -> copy.last().index()).thenComparing(copy -> !copy.lostData());

    /** Says why a shard cannot be recovered from these copies. */
    public static final class RefusedException extends Exception {
        private static final long serialVersionUID = 1;

        RefusedException(String why) {
            super(why);
        }
    }

    /**
     * Chooses the best copy.
     *
     * @param eraTerm the first since the cluster's last restore, or 0
     * @param preferred nodes whose copies are to be chosen, if they have any, whatever the others have
     */
    public static RecoveryPlan of(Topology topology, long eraTerm, int shard, Map<Integer, LogCopy> copies,
            List<Integer> preferred)
            throws RefusedException {
        Placement placement = topology.placement(shard);
        for (Placement.Generation open : placement.generations().subList(placement.settled(),
                placement.ordered() + 1)) {
            List<Integer> away = open.voters().stream()
                    .filter(node -> !copies.containsKey(node) && !topology.node(node).removed()).sorted().toList();
            if (away.size() >= Shards.majority(open.voters().size())) {
                throw new RefusedException(
                        "a majority of its members do not answer, and could be serving it; start nodes "
                                + away + ", on empty disks if need be");
            }
        }
        Map<Integer, LogCopy> eligible = new TreeMap<>(copies);
        // Clients trace the directory's members through their handovers, so it cannot be given to others at once.
        eligible.keySet().removeIf(
                node -> shard == Shards.DIRECTORY && !new RecoveryPlan(shard, placement, copies, node).canElect());
        if (preferred.stream().map(eligible::get).anyMatch(copy -> copy != null && copy.last().index() > 0)) {
            eligible.keySet().retainAll(preferred);
        }
        RecoveryPlan plan = new RecoveryPlan(shard, placement, copies, best(eligible, placement.current()));
        if (plan.chosen().last().term() < eraTerm) {
            // No later restore could take a history that lacks the era's first entry.
            throw new RefusedException("no copy is left of what the last restore began; restore the cluster again");
        }
        if (plan.chosen().configuration().target() > placement.ordered() + plan.lostMoves().size()
                || !plan.lostMoves().stream().flatMap(move -> move.voters().stream()).allMatch(topology::hasNode)) {
            throw new RefusedException(
                    "its best copy has made moves that the directory has lost, and that cannot be ordered"
                            + " again; restore the cluster, or add `--from N` for a node with a copy from before them");
        }
        return plan;
    }

    private static int best(Map<Integer, LogCopy> copies, List<Integer> voters) throws RefusedException {
        RecoveryRecord history = prevailing(copies, voters);
        Map<Integer, LogCopy> left = new TreeMap<>(copies);
        left.values().removeIf(copy -> !copy.madeIn().equals(history));
        // A log that lacks a committed move is behind, whatever its term: an earlier release's recovery gave the rest up.
        int moved = left.values().stream().mapToInt(LogCopy::generation).max().orElseThrow();
        return left.entrySet().stream().filter(copy -> copy.getValue().configuration().generation() >= moved)
                .max(Map.Entry.<Integer, LogCopy>comparingByValue(BEST_LAST)
                        .thenComparing(copy -> voters.contains(copy.getKey())))
                .orElseThrow().getKey();
    }

    /** The history that names all the others. One that has gone its own way on a majority of the disks is not given up unasked. */
    private static RecoveryRecord prevailing(Map<Integer, LogCopy> copies, List<Integer> voters)
            throws RefusedException {
        if (copies.isEmpty()) {
            throw new RefusedException("too few of its members answer to elect a leader");
        }
        List<RecoveryRecord> histories = copies.values().stream().map(LogCopy::madeIn).distinct().toList();
        for (RecoveryRecord history : histories) {
            long rivals = voters.stream().map(copies::get)
                    .filter(copy -> copy != null && copy.last().index() > history.sharesThrough(copy.madeIn())).count();
            if (rivals < Shards.majority(voters.size())
                    && histories.stream().allMatch(other -> other.equals(history) || history.replaces(other.id()))) {
                return history;
            }
        }
        throw new RefusedException("its copies are of different histories ("
                + copies.entrySet().stream().filter(copy -> copy.getValue().last().index() > 0)
                        .map(copy -> "node %d has %s through entry %d".formatted(copy.getKey(),
                                RecoveryRecord.name(copy.getValue().madeIn().id()), copy.getValue().last().index()))
                        .collect(Collectors.joining(", "))
                + "); add `--from N` to keep node N's");
    }

    /** An earlier copy would bring removed events back, and the purge has deleted the heads that its next volume needs. */
    public void requireAfter(Predicate<LogCopy> isBeforeThePurge) throws RefusedException {
        if (isBeforeThePurge.test(chosen())) {
            throw new RefusedException("its best copy is " + BEFORE_A_PURGE);
        }
    }

    public LogCopy chosen() {
        return Objects.requireNonNull(copies.get(source));
    }

    /** The nodes in reach that the directory gives a part in the shard. */
    public List<Integer> founders() {
        return copies.keySet().stream().filter(placement::hosts).sorted().toList();
    }

    /** The next generations that the chosen log names, and the directory does not. */
    public List<Change.Place> lostMoves() {
        Configuration newest = chosen().configuration();
        return IntStream.rangeClosed(placement.ordered() + 1, newest.target())
                .takeWhile(next -> next == newest.generation() || next == newest.target())
                .mapToObj(next -> new Change.Place(shard, next - 1,
                        next == newest.target() ? newest.incoming() : newest.voters()))
                .toList();
    }

    /** Whether the founders can elect the source. If not, {@link #reseating} must be ordered first. */
    public boolean canElect() {
        Configuration newest = chosen().configuration();
        List<List<Integer>> electorates = newest.generation() < placement.settled()
                ? List.of(placement.current())
                : List.of(newest.voters(), newest.joint() ? newest.incoming() : newest.voters());
        return placement.hosts(source) && electorates.stream().anyMatch(voters -> voters.contains(source))
                && electorates.stream().allMatch(
                        voters -> voters.stream().filter(founders()::contains).count() >= Shards
                                .majority(voters.size()));
    }

    /** Makes the source a voter at once, beside the members in reach. The shard then moves to where it was going. */
    public Change.Recall reseating() {
        return new Change.Recall(shard, placement.ordered(),
                Stream.concat(Stream.of(source), placement.current().stream().filter(copies::containsKey)).distinct()
                        .limit(placement.current().size()).toList());
    }

    /** Unsigned. {@code archived} are the shard's records that the archive has. */
    public RecoveryRecord record(Id128 id, boolean exact, List<RecoveryRecord> archived) {
        List<RecoveryRecord> known = Stream.concat(
                copies.values().stream().flatMap(copy -> Stream.of(copy.history(), copy.madeIn())), archived.stream())
                .toList();
        RecoveryRecord madeIn = chosen().madeIn();
        // A log that missed the recovery from a put-back was still put back.
        boolean missedAPutBack = known.stream().flatMap(other -> other.forks().stream())
                .anyMatch(fork -> !fork.exact() && !madeIn.forks().contains(fork));
        var fork = new RecoveryRecord.Fork(id, chosen().last(), chosen().commit(), exact && !missedAPutBack);
        return madeIn.fork(shard, fork, known, founders());
    }
}
