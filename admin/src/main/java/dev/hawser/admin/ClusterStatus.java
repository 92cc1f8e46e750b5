package dev.hawser.admin;

import dev.hawser.api.KeyRank;
import dev.hawser.directory.Build;
import dev.hawser.directory.placement.KeptLogs;
import dev.hawser.directory.topology.Era;
import dev.hawser.directory.topology.Placement;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.RecoveryStatus;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The directory and every node's report, gathered at about one time. */
public final class ClusterStatus {

    private final DirectoryView directory;
    private final Map<Integer, NodeStatus> reports;
    private final Map<Integer, String> silent;
    /** By node and shard, what members that seemed to trail have said since all the reports were in. */
    private final Map<Integer, Map<Integer, ReplicaStatus>> since;
    /** By shard, how far it had committed at the first of the looks that this one continues. */
    private final Map<Integer, Long> firstCommits;
    private final List<ShardStatus> shards;
    private final Map<Integer, List<Integer>> lastCopies = new ConcurrentHashMap<>();

    /** {@code silent} holds the reason for each node that gave no report. */
    public ClusterStatus(DirectoryView directory, Map<Integer, NodeStatus> reports, Map<Integer, String> silent) {
        this(directory, reports, silent, Map.of(), Map.of());
    }

    private ClusterStatus(DirectoryView directory, Map<Integer, NodeStatus> reports, Map<Integer, String> silent,
            Map<Integer, Map<Integer, ReplicaStatus>> since, Map<Integer, Long> firstCommits) {
        this.since = since;
        this.firstCommits = firstCommits;
        this.directory = directory;
        this.reports = new TreeMap<>(reports);
        this.silent = new TreeMap<>(silent);
        Topology topology = directory.topology();
        shards = topology.shards().mapToObj(shard -> new ShardStatus(shard, topology.placement(shard), new TreeMap<>()))
                .toList();
        enter(reports, _ -> true);
        shards.forEach(this::enterUnaware);
    }

    /** A member that does not even know of the order that gave it the shard has lost its disk, and has no replica to say so. */
    private void enterUnaware(ShardStatus shard) {
        Placement.Generation current = shard.placement().generations().get(shard.placement().settled());
        current.voters().stream().map(reports::get)
                .filter(report -> report != null && report.directoryVersion() < current.orderedAt())
                .forEach(report -> shard.replicas().putIfAbsent(report.node(), new ReplicaStatus(shard.id(), 0, 0,
                        RecoveryStatus.EMPTY, false, Configuration.founding(current.voters()), 0, 0)));
    }

    private void enter(Map<Integer, NodeStatus> told, IntPredicate wantedShards) {
        Topology topology = topology();
        told.forEach((node, report) -> report.replicas().stream()
                .filter(replica -> topology.hasShard(replica.shard()) && wantedShards.test(replica.shard())
                        && topology.placement(replica.shard()).hosts(node))
                .forEach(replica -> shard(replica.shard()).replicas().put(node, replica)));
    }

    Set<Integer> nodesOfLeaderlessShards() {
        return shards.stream().filter(ShardStatus::lacksOnlyALeader)
                .flatMap(shard -> shard.replicas().keySet().stream()).collect(Collectors.toSet());
    }

    /** Takes later reports for the shards that lacked only a leader. The others have been seen to serve. */
    ClusterStatus withSecondLook(Map<Integer, NodeStatus> later) {
        ClusterStatus second = withProgress(later);
        second.enter(later, id -> shard(id).lacksOnlyALeader());
        return second;
    }

    /** Those that count in a shard and lack some of it. They may only have been asked a moment before its leader. */
    public Set<Integer> trailingNodes() {
        return shards.stream().flatMap(shard -> shard.replicas().keySet().stream().filter(node -> trails(shard, node)))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private boolean trails(ShardStatus shard, int node) {
        return shard.isRecovered(node) && Verdict.of(this, shard, node) == Verdict.LACKS
                && shard.voters().contains(node);
    }

    /** Takes later reports as proof of what their nodes have by now. What they must have stays as it was. */
    public ClusterStatus withProgress(Map<Integer, NodeStatus> later) {
        Map<Integer, Map<Integer, ReplicaStatus>> all = new TreeMap<>(since);
        later.forEach((node, report) -> all.put(node, report.replicas().stream()
                .collect(Collectors.toMap(ReplicaStatus::shard, replica -> replica, (first, _) -> first))));
        return new ClusterStatus(directory, reports, silent, all, firstCommits);
    }

    /**
     * Continues a check that began with an earlier look. A member that follows a busy shard by seconds never has what the newest look
     * saw, so it needs only what the first did in which the shard served. Before that, a deposed leader may have reported too little.
     */
    public ClusterStatus after(ClusterStatus earlier) {
        return new ClusterStatus(directory, reports, silent, since, earlier.shards.stream()
                .filter(then -> (then.serving() || earlier.firstCommits.containsKey(then.id()))
                        && earlier.historiesOf(then).equals(historiesOf(shard(then.id()))))
                .collect(Collectors.toMap(ShardStatus::id, earlier::firstCommit)));
    }

    private Set<Id128> historiesOf(ShardStatus shard) {
        return shard.replicas().keySet().stream().map(node -> histories(node).of(shard.id()))
                .collect(Collectors.toSet());
    }

    private long firstCommit(ShardStatus shard) {
        return firstCommits.getOrDefault(shard.id(), shard.commit());
    }

    /** Without a leader, members are judged by their whole logs. */
    long committedSinceFirstLook(ShardStatus shard) {
        return shard.hasWritableLeader() ? Math.max(0, shard.commit() - firstCommit(shard)) : 0;
    }

    @Nullable
    ReplicaStatus latest(ShardStatus shard, int node) {
        Map<Integer, ReplicaStatus> later = since.get(node);
        return later == null ? shard.replicas().get(node) : later.get(shard.id());
    }

    /** The same reports, beside a later directory. */
    public ClusterStatus at(DirectoryView later) {
        return new ClusterStatus(later, reports, silent, since, firstCommits);
    }

    public DirectoryView directory() {
        return directory;
    }

    public Topology topology() {
        return directory.topology();
    }

    /** By node, for those that answered. */
    public Map<Integer, NodeStatus> reports() {
        return Collections.unmodifiableMap(reports);
    }

    /** Why each of the other nodes did not. Removed nodes are not asked. */
    public Map<Integer, String> silent() {
        return Collections.unmodifiableMap(silent);
    }

    /** The highest level that two nodes have reached, or that of the only node which answered. */
    public int level() {
        return reports.values().stream().map(report -> report.version().level()).sorted(Comparator.reverseOrder())
                .limit(2).min(Comparator.naturalOrder()).orElse(Build.FIRST_LEVEL);
    }

    /** The nodes that a move would wait for: those that are silent, stuck, full, or cut off from most of their peers. */
    public Set<Integer> unfitForMoves() {
        return Stream.concat(silent.keySet().stream(), reports.keySet().stream().filter(node -> isStuck(node)
                || hasFullDisk(node) || isCutOff(node))).collect(Collectors.toCollection(TreeSet::new));
    }

    private boolean isCutOff(int node) {
        return !isHeardByPeers(node) && topology().shardPeers(node).stream().anyMatch(reports::containsKey);
    }

    boolean isStuck(int node) {
        NodeStatus report = reports.get(node);
        return report != null && report.fitness() != null && report.fitness().isStuck();
    }

    boolean hasFullDisk(int node) {
        NodeStatus report = reports.get(node);
        return report != null && report.diskFull();
    }

    /** The nodes that have damage in their logs. A restart could find them empty, so they do not count as copies. */
    public List<Integer> damaged() {
        return reports.values().stream().filter(NodeStatus::damaged).map(NodeStatus::node).toList();
    }

    /** The directory's members that lack some of its history, if a node that answered may have it all. */
    public List<Integer> backfilling() {
        return reports.keySet().stream().allMatch(this::lacksHistory)
                ? List.of()
                : shard(Shards.DIRECTORY).members().stream().filter(this::isBackfilling).toList();
    }

    /** A node that has just started does not know yet. */
    boolean lacksHistory(int node) {
        NodeStatus report = reports.get(node);
        return report != null && report.backfilling() && !report.scanningDeltas();
    }

    private boolean isBackfilling(int node) {
        NodeStatus report = reports.get(node);
        return report != null && report.backfilling();
    }

    /** Whether most of the node's shard peers that answered have a working link to it. */
    boolean isHeardByPeers(int node) {
        List<NodeStatus> peers = topology().shardPeers(node).stream().map(reports::get).filter(Objects::nonNull)
                .filter(peer -> knowsAsPeer(peer, node)).toList();
        return 2 * peers.stream().filter(peer -> !peer.unreachable().contains(node)).count() > peers.size();
    }

    /** One with an old copy of the directory, as after the loss of its disk, does not miss a node that it has never heard of. */
    private boolean knowsAsPeer(NodeStatus peer, int node) {
        return peer.directoryVersion() >= directory.version() || topology().placements().stream()
                .anyMatch(each -> each.hosts(node) && each.hosts(peer.node())
                        && each.generations().getLast().orderedAt() <= peer.directoryVersion());
    }

    /** If a shard has lost a majority: the former or future member with the longest copy, if no voter's is as long. Or else 0. */
    int bestCopyElsewhere(ShardStatus shard) {
        if (shard.id() == Shards.DIRECTORY || !shard.hasLostAMajority()) {
            return 0;
        }
        Map<Integer, Long> ends = logEnds(shard);
        List<Integer> voters = shard.placement().current();
        return ends.entrySet().stream()
                .max(Map.Entry.<Integer, Long>comparingByValue().thenComparing(end -> voters.contains(end.getKey())))
                .map(Map.Entry::getKey).filter(node -> !voters.contains(node)).orElse(0);
    }

    /** By node, of those that have any of a shard. One that has yet to hear of a move still has its copy among its replicas. */
    private Map<Integer, Long> logEnds(ShardStatus shard) {
        Map<Integer, Long> ends = new TreeMap<>();
        reports.forEach((node, report) -> Stream.concat(report.replicas().stream(), report.formerReplicas().stream())
                .filter(replica -> replica.shard() == shard.id() && replica.last() > 0)
                .forEach(replica -> ends.put(node, replica.last())));
        return ends;
    }

    /** The nodes that may hold shards by moves that only they know of. There are none while the directory serves. */
    public List<Integer> mayHoldUnknownShards() {
        return shard(Shards.DIRECTORY).serving() ? List.of() : List.copyOf(silent.keySet());
    }

    /** The silent nodes that may have more of a shard than any that answered. A recovery must be told to go on without them. */
    public List<Integer> mayHaveMore(ShardStatus shard) {
        return Stream
                .concat(shard.placement().hosts().stream().filter(silent::containsKey), silentFormer(shard).stream())
                .sorted().toList();
    }

    /** Those of them that their peers hear. No word makes a recovery pass over these. */
    List<Integer> runningOutOfReach(ShardStatus shard) {
        return mayHaveMore(shard).stream().filter(node -> !isGone(node)).toList();
    }

    /** The former members that did not answer, if the shard's present ones have lost the move to them. */
    List<Integer> silentFormer(ShardStatus shard) {
        Placement placement = shard.placement();
        boolean moveIsLost = shard.id() != Shards.DIRECTORY && shard.hasLostAMajority()
                && shard.replicas().values().stream()
                        .allMatch(replica -> replica.configuration().generation() < placement.settled());
        return placement.generations().stream().filter(_ -> moveIsLost).flatMap(each -> each.voters().stream())
                .filter(node -> !placement.hosts(node) && silent.containsKey(node)).distinct().sorted().toList();
    }

    /** One node's word is enough, since the others' disks may be empty or old, and each checks the level for itself. */
    public boolean mayLoseMembers() {
        return reports.values().stream().anyMatch(report -> report.version().level() >= Build.FOURTH_LEVEL);
    }

    /** Whether the node neither answers nor is heard by its peers. */
    public boolean isGone(int node) {
        return !reports.containsKey(node) && !isHeardByPeers(node);
    }

    /** Whether every peer of the node that answered finds it unreachable. */
    public boolean isMissedByAll(int node) {
        return topology().shardPeers(node).stream().map(reports::get).filter(Objects::nonNull)
                .allMatch(peer -> peer.unreachable().contains(node));
    }

    /** The shard's silent voters, if {@code node lost} for them is all that it needs to elect a leader; otherwise none. */
    public List<Integer> couldGoOnWithout(ShardStatus shard) {
        List<Integer> gone = shard.voters().stream().filter(node -> !shard.replicas().containsKey(node)).toList();
        boolean enoughCopies = shard.electorates().stream().allMatch(voters -> voters.stream()
                .filter(node -> !gone.contains(node) && !shard.hasLostData(node))
                .count() >= Shards.majority(voters.size()));
        boolean lacksWitness = shard.configuration().hasFewVoters(topology().replicas())
                && shard.placement().hosts().stream()
                        .anyMatch(node -> silent.containsKey(node) && !gone.contains(node));
        boolean suffices = enoughCopies && !lacksWitness && gone.stream().allMatch(this::isGone)
                && mayLoseMembers()
                && Outage.Copies.of(this, shard) == Outage.Copies.USABLE;
        return suffices ? gone : List.of();
    }

    /** What a node that answered says of recoveries. */
    public NodeHistories histories(int node) {
        NodeStatus report = reports.get(node);
        return report == null ? NodeHistories.NONE : report.histories();
    }

    /** The first term since the cluster's last restore, or 0. */
    public long eraTerm() {
        return shard(Shards.DIRECTORY).term() >>> Era.TERM_BITS << Era.TERM_BITS;
    }

    /** Whether a shard stays without a leader until a node is started or vouched for, or it is recovered. */
    public boolean needsAnOperator(int shard) {
        return Outage.of(this, shard(shard)).needsAnOperator();
    }

    /** Whether the members that answered cannot bring a shard back, even with a vouch, and a recovery could. */
    public boolean needsRecovery(ShardStatus shard) {
        return !shard.serving() && Outage.of(this, shard).needsRecovery();
    }

    public ShardStatus shard(int id) {
        return shards.get(Shards.ordinal(id));
    }

    /** Tenants' shards, by id. */
    public List<ShardStatus> shards() {
        return shards.subList(1, shards.size());
    }

    /** The directory's shard, then the others. */
    public List<ShardStatus> allShards() {
        return shards;
    }

    /** The CPU time of the processes that answered, each counted once. */
    public long cpuNanos() {
        return reports.values().stream().collect(Collectors.toMap(NodeStatus::process, NodeStatus::cpuNanos, Math::max))
                .values().stream().mapToLong(Long::longValue).sum();
    }

    /** One of up, catching_up, down, draining, drained, absent and removed. */
    public String state(int node) {
        NodeStatus report = reports.get(node);
        return switch (topology().node(node).state()) {
            case REMOVED -> "removed";
            case ABSENT -> "absent";
            case DRAINING ->
                topology().hostedShards(node).isEmpty() && lastCopies(node).isEmpty() ? "drained" : "draining";
            case ACTIVE -> {
                if (report == null) {
                    yield "down";
                }
                yield !report.backfilling() && report.replicas().stream().allMatch(replica -> replica.isRecovered()
                        && !(topology().hasShard(replica.shard()) && trails(shard(replica.shard()), node)))
                                ? "up"
                                : "catching_up";
            }
        };
    }

    /** The shards that may lose events if this node's disk goes, and the archive has damaged them. */
    public List<Integer> lastCopies(int node) {
        return lastCopies.computeIfAbsent(node,
                _ -> possiblyKeptBy(node).lastCopies(node, topology(), this::surelyKeptBy));
    }

    /** A silent node may have the whole log of any shard that it ever held, and have read none of it back. */
    private KeptLogs possiblyKeptBy(int node) {
        NodeStatus report = reports.get(node);
        if (report != null) {
            return report.kept();
        }
        boolean mayKeep = silent.containsKey(node) && ArchiveSummary.of(this).location() != null;
        return KeptLogs.of(shards().stream()
                .filter(shard -> mayKeep
                        && shard.placement().generations().stream().anyMatch(each -> each.voters().contains(node)))
                .map(shard -> new KeptLogs.Log(shard.id(), 0, 0, isShown(shard) ? 0 : Long.MAX_VALUE, Long.MAX_VALUE)));
    }

    /** Whether a member that stays can say how much of the shard is archived. */
    private boolean isShown(ShardStatus shard) {
        return shard.placement().target().stream().anyMatch(node -> Verdict.of(this, shard, node) == Verdict.HAS);
    }

    private KeptLogs surelyKeptBy(int node) {
        NodeStatus report = reports.get(node);
        return report == null || report.damaged() ? KeptLogs.NONE : report.kept();
    }

    /** The shards that count on one of these nodes, and would have no majority to count on without them all. */
    public List<Integer> shardsNeeding(Set<Integer> nodes) {
        return Sparing.ofStop(this, nodes).shardsAtRisk();
    }

    /** The shards whose logs have yet to commit the retirement of an old key of one of these nodes. */
    public List<Integer> shardsHonouringOldKeys(IntPredicate nodes) {
        return shards.stream().filter(shard -> shard.configuration().members().stream().anyMatch(member -> {
            int node = member.node();
            // A node's first key is of epoch 1, so a floor up to there retires nothing.
            return nodes.test(node) && topology().hasNode(node) && !topology().node(node).removed()
                    && topology().node(node).keyFloor() > Math.max(member.keyFloor(), KeyRank.of(0, 1));
        })).map(ShardStatus::id).toList();
    }

    /** What is wrong or under way, the gravest first. */
    public List<Finding> findings() {
        return new ClusterDiagnosis(this).findings();
    }
}
