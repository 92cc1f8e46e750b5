package dev.hawser.admin;

import dev.hawser.directory.topology.Placement;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.RecoveryStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One shard, from the reports of the nodes that hold it.
 *
 * @param replicas by node; a node that did not answer, or has no replica yet, is left out
 */
public record ShardStatus(int id, Placement placement, Map<Integer, ReplicaStatus> replicas) {
    /** The newest configuration that two replicas have committed, or the directory's settled one if that is newer. */
    public Configuration configuration() {
        List<Configuration> newestFirst = replicas.values().stream()
                .sorted(Comparator.comparingLong(ReplicaStatus::commit).reversed()).map(ReplicaStatus::configuration)
                .toList();
        return (placement.hosts().size() == 1 ? newestFirst.stream().findFirst() : Answers.repeated(newestFirst))
                .filter(configuration -> configuration.generation() >= placement.settled())
                .orElseGet(() -> Configuration.founding(placement.current()));
    }

    public List<Integer> members() {
        return configuration().voters();
    }

    /** The sets that each need a majority: one, or two in the middle of a move. */
    public List<List<Integer>> electorates() {
        Configuration agreed = configuration();
        // One member's word will do if an election may depend on its log.
        Configuration configuration = replicas.values().stream().max(Comparator.comparingLong(ReplicaStatus::last))
                .map(ReplicaStatus::configuration)
                .filter(own -> own.joint() && own.generation() >= Math.max(agreed.generation(), placement.settled())
                        && Stream.concat(own.voters().stream(), own.incoming().stream()).allMatch(placement::hosts)
                        && leader() == 0)
                .orElse(agreed);
        return configuration.joint()
                ? List.of(configuration.voters(), configuration.incoming())
                : List.of(configuration.voters());
    }

    /** Of every electorate. */
    public List<Integer> voters() {
        return electorates().stream().flatMap(List::stream).distinct().sorted().toList();
    }

    public long term() {
        return replicas.values().stream().mapToLong(ReplicaStatus::term).max().orElse(0);
    }

    /** The leader of the newest term, if a recovered replica sees it active; otherwise 0. */
    public int leader() {
        long term = term();
        return replicas.values().stream()
                .filter(each -> each.term() == term && each.recoveryStatus() == RecoveryStatus.RECOVERED)
                .mapToInt(ReplicaStatus::leader).max().orElse(0);
    }

    public long commit() {
        return replicas.values().stream().mapToLong(ReplicaStatus::commit).max().orElse(0);
    }

    /** Whether a recovered majority answered, and so did a leader whose appends can commit. */
    public boolean serving() {
        return hasWritableLeader() && survivesWithout(Set.of());
    }

    boolean hasWritableLeader() {
        ReplicaStatus leader = replicas.get(leader());
        return leader != null && leader.writable();
    }

    /** Whether so many of its members have answered with nothing that the rest are no majority. */
    public boolean hasLostAMajority() {
        List<Integer> voters = placement.current();
        return !serving() && voters.stream().map(replicas::get).filter(each -> each == null || each.isCopy())
                .count() < Shards.majority(voters.size());
    }

    /** A blank member has lost nothing only if the shard is new, and it takes every member to show that. */
    public boolean hasLostData(int node) {
        ReplicaStatus replica = replicas.get(node);
        return replica != null && (replica.recoveryStatus() == RecoveryStatus.EMPTY
                || (replica.isBlank() && !replicas.keySet().containsAll(placement.current())));
    }

    /** Of those that may have been acknowledged. Without a leader to say which these are, that is any entry of any member. */
    long entriesLackedBy(@Nullable ReplicaStatus replica) {
        ToLongFunction<ReplicaStatus> end = hasWritableLeader() ? ReplicaStatus::commit : ReplicaStatus::last;
        return Math.max(0, replicas.values().stream().mapToLong(end).max().orElse(0)
                - (replica == null ? 0 : end.applyAsLong(replica)));
    }

    boolean lacksOnlyALeader() {
        return !serving() && survivesWithout(Set.of());
    }

    /** Whether a majority of recovered members, of those that answered, is left without these nodes. */
    public boolean survivesWithout(Set<Integer> nodes) {
        return electorates().stream().allMatch(voters -> voters.stream()
                .filter(node -> !nodes.contains(node) && isRecovered(node)).count() >= Shards.majority(voters.size()));
    }

    public boolean isRecovered(int node) {
        ReplicaStatus replica = replicas.get(node);
        return replica != null && replica.isRecovered();
    }
}
