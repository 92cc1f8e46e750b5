package dev.hawser.admin;

import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.Placement;
import dev.hawser.protocol.Shards;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Whether the shards can do without some nodes. Every command that stops, retires or drains one asks this. */
public final class Sparing {
    /** Why a member cannot be counted on. */
    private enum Doubt {
        BEHIND("down or catching up"), STUCK("stuck"), DAMAGED("damaged"), FULL("disk full"), CUT_OFF("cut off");

        private final String words;

        Doubt(String words) {
            this.words = words;
        }
    }

    private final ClusterStatus status;
    private final Set<Integer> nodes;
    private final Set<Integer> needing = new TreeSet<>();
    private final Map<Doubt, Set<Integer>> doubts = new EnumMap<>(Doubt.class);

    private Sparing(ClusterStatus status, Set<Integer> nodes) {
        this.status = status;
        this.nodes = nodes;
    }

    /** For nodes that go at once. A shard that is moving may be in any of its open generations by then. */
    public static Sparing ofStop(ClusterStatus status, Set<Integer> nodes) {
        Sparing sparing = new Sparing(status, nodes);
        for (ShardStatus shard : status.allShards()) {
            Stream.concat(shard.electorates().stream(),
                    shard.placement().generations().stream()
                            .skip(Math.max(shard.placement().settled(), shard.configuration().generation()) + 1L)
                            .map(Placement.Generation::voters))
                    .filter(voters -> !Collections.disjoint(voters, nodes))
                    .forEach(voters -> sparing.judge(shard, voters));
            if (nodes.contains(status.bestCopyElsewhere(shard))
                    || (shard.hasLostAMajority() && !Collections.disjoint(status.mayHaveMore(shard), nodes))) {
                sparing.needing.add(shard.id());
            }
        }
        if (sparing.historyNeedsThem()) {
            sparing.needing.add(Shards.DIRECTORY);
            status.backfilling().forEach(node -> sparing.note(node, Doubt.BEHIND));
        }
        return sparing;
    }

    /** For a node that serves until this plan is carried out. Only a shard that gets no other member loses a copy. */
    public static Sparing ofDrain(ClusterStatus status, int node, List<Change.Place> plan) {
        Sparing sparing = new Sparing(status, Set.of(node));
        plan.stream().filter(place -> place.voters().size() < status.shard(place.shard()).placement().target().size())
                .forEach(place -> sparing.judge(status.shard(place.shard()), place.voters()));
        return sparing;
    }

    /** The shards that would have no majority to count on. */
    public List<Integer> shardsAtRisk() {
        return List.copyOf(needing);
    }

    /** Whether a member that is missed runs, and may count in a moment, as after its start or a change of keys. */
    public boolean mayPass() {
        return Stream.of(Doubt.BEHIND, Doubt.STUCK, Doubt.CUT_OFF)
                .flatMap(doubt -> doubts.getOrDefault(doubt, Set.of()).stream())
                .anyMatch(status.reports()::containsKey);
    }

    /** What is at risk, and which members are not counted. */
    public String describe() {
        return "without " + Names.nodes(nodes) + ", " + Names.shards(shardsAtRisk())
                + " would have no recovered majority"
                + doubts.entrySet().stream()
                        .map(each -> " (" + each.getKey().words + ": " + Names.nodes(each.getValue()) + ")")
                        .collect(Collectors.joining());
    }

    /** A move does not go on until its newcomers are fit, so only those who vote already can be in doubt. */
    private void judge(ShardStatus shard, List<Integer> voters) {
        List<Integer> staying = voters.stream().filter(node -> !nodes.contains(node)).toList();
        List<Integer> voting = staying.stream().filter(shard.voters()::contains).toList();
        Map<Integer, Doubt> uncounted = new TreeMap<>();
        voting.forEach(node -> uncounted.compute(node, (_, _) -> doubtOf(shard, node)));

        // One of them must be able to lead the rest. Of two equal sides, the one without a leader is called cut off.
        List<Integer> sound = voting.stream().filter(node -> !uncounted.containsKey(node)).toList();
        int leading = shard.leader();
        sound.stream().sorted(Comparator.comparing(node -> !reaches(node, leading)))
                .map(leader -> sound.stream().filter(node -> !areLinked(leader, node)).toList())
                .min(Comparator.comparingInt(List::size))
                .ifPresent(apart -> apart.forEach(node -> uncounted.put(node, Doubt.CUT_OFF)));
        if (staying.size() - uncounted.size() < Shards.majority(voters.size())) {
            needing.add(shard.id());
            uncounted.forEach(this::note);
        }
    }

    private @Nullable Doubt doubtOf(ShardStatus shard, int node) {
        NodeStatus report = status.reports().get(node);
        if (report == null || Verdict.asOfFirstLook(status, shard, node) != Verdict.HAS) {
            return Doubt.BEHIND;
        }
        if (report.keyRank() < status.topology().node(node).keyFloor()) {
            return Doubt.CUT_OFF;
        }
        if (status.isStuck(node)) {
            return Doubt.STUCK;
        }
        if (report.damaged()) {
            return Doubt.DAMAGED;
        }
        return report.diskFull() ? Doubt.FULL : null;
    }

    private boolean areLinked(int one, int other) {
        return reaches(one, other) && reaches(other, one);
    }

    private boolean reaches(int from, int to) {
        return !Objects.requireNonNull(status.reports().get(from)).unreachable().contains(to);
    }

    /** Any node may be the last that has the directory's early deltas, until most of the directory's members do. */
    private boolean historyNeedsThem() {
        Set<Integer> uncounted = new TreeSet<>(status.backfilling());
        if (uncounted.isEmpty() || nodes.stream().allMatch(status::lacksHistory)) {
            return false;
        }
        uncounted.addAll(nodes);
        return !status.shard(Shards.DIRECTORY).survivesWithout(uncounted);
    }

    private void note(int node, Doubt doubt) {
        doubts.computeIfAbsent(doubt, _ -> new TreeSet<>()).add(node);
    }
}
