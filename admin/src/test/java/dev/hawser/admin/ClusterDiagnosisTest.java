package dev.hawser.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.KeyRank;
import dev.hawser.directory.placement.KeptLogs;
import dev.hawser.directory.placement.Planner;
import dev.hawser.directory.placement.TopologyEdit;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.Era;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.NodeState;
import dev.hawser.directory.topology.Placement;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.wire.WireReader;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClusterDiagnosisTest {
    private final Map<Integer, NodeHistories> histories = new HashMap<>();
    private final Map<Integer, RecoveryStatus> recoveryStatuses = new HashMap<>();
    /** The nodes whose logs do not end at entry 1. */
    private final Map<Integer, Long> logEnds = new HashMap<>();
    private final Set<Integer> awaitingArchive = new HashSet<>();
    private final Set<Integer> down = new HashSet<>();
    private final Set<Integer> full = new HashSet<>();
    private final Set<Integer> stuck = new HashSet<>();
    private final Set<Integer> damaged = new HashSet<>();
    private final Set<Integer> backfilling = new HashSet<>();
    private final Set<Integer> scanning = new HashSet<>();
    /** Running, and out of the reach of clients. */
    private final Set<Integer> blocked = new HashSet<>();
    /** Running, and out of the reach of the other nodes. */
    private final Set<Integer> cutOff = new HashSet<>();
    private final Set<Integer> withoutDirectory = new HashSet<>();
    private long copiedPerSecond;
    private long term = 1;
    private Topology topology = topology(5, 8);

    private static Topology topology(int nodes, int shards) {
        return topology(IntStream.rangeClosed(1, nodes).mapToObj(id -> "z" + id % 5).toList(), shards);
    }

    private static Topology topology(List<String> zones, int shards) {
        List<NodeSpec> specs = IntStream.rangeClosed(1, zones.size())
                .mapToObj(id -> new NodeSpec(id, zones.get(id - 1), "n:1", "n:2", "n:3")).toList();
        return Genesis.create(specs, shards, AuthorityKey.first(new VerifyingKey(Hash.ZERO), new byte[0]), Id128.ZERO)
                .topology();
    }

    /** Each shard is led by its first recovered member, if a majority is recovered. */
    private ClusterStatus status() {
        Predicate<Integer> isRecovered = node -> !down.contains(node) && !cutOff.contains(node)
                && !recoveryStatuses.containsKey(node);
        Map<Integer, NodeStatus> reports = new HashMap<>();
        for (NodeSpec node : topology.active()) {
            List<ReplicaStatus> replicas = topology.hostedShards(node.id()).stream().map(shard -> {
                List<Integer> voters = topology.placement(shard).current();
                List<Integer> able = voters.stream().filter(isRecovered).toList();
                int leader = able.size() > voters.size() / 2 ? able.getFirst() : 0;
                return new ReplicaStatus(shard, leader, term,
                        recoveryStatuses.getOrDefault(node.id(), RecoveryStatus.RECOVERED),
                        leader == node.id() && (shard == Shards.DIRECTORY || full.size() < 3),
                        Configuration.founding(voters),
                        logEnds.getOrDefault(node.id(), 1L), logEnds.getOrDefault(node.id(), 1L));
            }).toList();
            NodeStatus report = new NodeStatus(node.id(), -7, 1, 0, node.id() % 2, 100, 0, full.contains(node.id()),
                    topology.shardPeers(node.id()).stream()
                            .filter(peer -> down.contains(peer) || cutOff.contains(peer) != cutOff.contains(node.id()))
                            .toList(),
                    Map.of("malformed", 2L), Map.of(3, Map.of("malformed", 2L)), List.of(), replicas,
                    new NodeVersion("dev", 1, 1), damaged.contains(node.id()),
                    new NodeFitness(stuck.contains(node.id()) ? "down" : "preferred", "", 50, 0),
                    copiedPerSecond, null, backfilling.contains(node.id()), List.of(), null,
                    histories.getOrDefault(node.id(), NodeHistories.NONE), List.of(), KeptLogs.NONE,
                    awaitingArchive.contains(node.id()) ? List.of(0) : List.of(), withoutDirectory.contains(node.id()),
                    scanning.contains(node.id()));
            reports.put(node.id(), WireReader.whole(report.encode(), NodeStatus::read));
        }
        reports.keySet().removeAll(down);
        reports.keySet().removeAll(blocked);
        return new ClusterStatus(new DirectoryView(0, 0, topology), reports,
                Stream.concat(down.stream(), blocked.stream())
                        .collect(Collectors.toMap(node -> node, _ -> "connection refused")));
    }

    private void restart(RecoveryStatus recoveryStatus, Integer... nodes) {
        Stream.of(nodes).forEach(node -> recoveryStatuses.put(node, recoveryStatus));
    }

    @Test
    void aHealthyClusterHasNoFindings() {
        assertEquals(List.of(), status().findings());
        assertEquals(200, status().cpuNanos());
    }

    @Test
    void nodesThatAreCutOffFromADirectoryThatServesAreNamed() {
        topology = topology(10, 1);
        List<Integer> members = topology.placement(Shards.DIRECTORY).current();
        int far = IntStream.rangeClosed(1, 10).filter(node -> !members.contains(node)).findFirst().orElseThrow();
        withoutDirectory.add(far);
        Predicate<Finding> namesIt = finding -> finding.level() == Finding.Level.WARNING
                && finding.what().matches("Cut off from the directory.*: node " + far + "\\.");
        assertTrue(status().findings().stream().anyMatch(namesIt), status().findings().toString());
        down.addAll(members);
        assertFalse(status().findings().stream().anyMatch(namesIt));
    }

    @Test
    void aSilentMemberMustBeNamedHoweverManyDisksAreLost() {
        restart(RecoveryStatus.EMPTY, 1, 2);
        down.add(5);
        assertTrue(advice().contains("no answer from node 5") && advice().endsWith("--accept-loss 1 2 5`."), advice());
        restart(RecoveryStatus.EMPTY, 3);
        assertTrue(advice().contains("no answer from node 5") && advice().endsWith("--accept-loss 1 2 3 5`."),
                advice());
        LossConsent naming = new LossConsent(Set.of(1, 2, 3, 5), Set.of(), false);
        assertEquals("the disks of node 5 may have more; start them, or name them too",
                new LossConsent(Set.of(1, 2, 3), Set.of(), false).objection(status(), status().shard(0)));
        assertNull(naming.objection(status(), status().shard(0)));

        down.clear();
        blocked.add(5);
        assertTrue(naming.objection(status(), status().shard(0)).contains("peers hear node 5"));
        assertFalse(advice().contains("--accept-loss"), advice());
    }

    @Test
    void aMemberCountsOnlyOnceItHasAllThatWasCommittedAtTheFirstLook() {
        topology = topology(3, 1);
        logEnds.putAll(Map.of(1, 8L, 2, 8L, 3, 7L));
        ClusterStatus first = status();
        assertEquals(List.of(Shards.DIRECTORY, 0), first.shardsNeeding(Set.of(2)));
        assertEquals("catching_up", first.state(3));
        assertEquals(Set.of(3), first.withProgress(status().reports()).trailingNodes());

        logEnds.putAll(Map.of(1, 20L, 2, 20L, 3, 8L));
        ClusterStatus second = first.withProgress(status().reports());
        assertEquals(List.of(), second.shardsNeeding(Set.of(2)));
        assertEquals(List.of(), second.findings());
    }

    @Test
    void membersThatFollowABusyShardBySecondsCountOnceTheyReachTheFirstOfSeveralLooks() {
        ClusterStatus second = lookAtTwoThatTrail(200, 99).after(lookAtTwoThatTrail(100, 1));
        assertEquals(9, second.shardsNeeding(Set.of(2)).size());
        term++;
        ClusterStatus third = lookAtTwoThatTrail(300, 100).after(second);
        assertEquals(List.of(), third.shardsNeeding(Set.of(2)));
        assertEquals(Verdict.LACKS, Verdict.of(third, third.shard(0), 5));
    }

    @Test
    void anEarlierLookExcusesNothingButLaterEntriesOfTheSameHistory() {
        ClusterStatus first = lookAtTwoThatTrail(100, 100);
        damaged.addAll(Set.of(4, 5));
        assertEquals(9, lookAtTwoThatTrail(200, 100).after(first).shardsNeeding(Set.of(2)).size());
        damaged.clear();
        restart(RecoveryStatus.UNVERIFIED, 4, 5);
        assertEquals(9, lookAtTwoThatTrail(200, 100).after(first).shardsNeeding(Set.of(2)).size());
        recoveryStatuses.clear();
        IntStream.rangeClosed(1, 5)
                .forEach(node -> histories.put(node, new NodeHistories(Map.of(0, new Id128(1, 2)), Set.of(), false)));
        assertEquals(List.of(0), lookAtTwoThatTrail(200, 100).after(first).shardsNeeding(Set.of(2)));
    }

    @Test
    void aLookThatNoMajorityAnsweredSetsNoMark() {
        blocked.addAll(Set.of(3, 4, 5));
        ClusterStatus first = lookAtTwoThatTrail(100, 100);
        blocked.clear();
        assertEquals(9, lookAtTwoThatTrail(200, 100).after(first).shardsNeeding(Set.of(2)).size());
    }

    private ClusterStatus lookAtTwoThatTrail(long committed, long theirs) {
        logEnds.putAll(Map.of(1, committed, 2, committed, 3, committed, 4, theirs, 5, theirs));
        return status();
    }

    @Test
    void aRecoverysFoundersAreNoCopiesWhileTheirSourceIsSilent() {
        topology = topology(3, 1);
        restart(RecoveryStatus.VOUCHED, 1, 2);
        down.add(3);
        assertEquals(List.of(Shards.DIRECTORY, 0), status().shardsNeeding(Set.of(3)));
    }

    @Test
    void membersInTwoHistoriesOrWithOutdatedLogsNeedARecovery() {
        restart(RecoveryStatus.UNVERIFIED, 1, 2, 3, 4, 5);
        assertFalse(outage().needsRecovery());
        histories.put(1, new NodeHistories(Map.of(0, new Id128(1, 2)), Set.of(), false));
        assertTrue(outage().needsRecovery() && outage().cause().endsWith("in different histories"));
        IntStream.rangeClosed(1, 4).forEach(node -> histories.put(node, new NodeHistories(Map.of(), Set.of(0), false)));
        assertFalse(outage().needsRecovery());
        histories.put(5, histories.get(1));
        assertTrue(outage().needsRecovery() && advice().contains("--accept-loss 1 2 3 4 5`"), advice());
    }

    @Test
    void aShardThatWaitsForTheStoreNamesTheWayOn() {
        restart(RecoveryStatus.UNVERIFIED, 1, 2, 3);
        restart(RecoveryStatus.VOUCHED, 4);
        restart(RecoveryStatus.EMPTY, 5);
        awaitingArchive.add(2);
        assertTrue(outage().needsAnOperator() && outage().cause().contains("no answer from the archive"));
        assertTrue(advice().startsWith("Mend") && advice().endsWith("`hawser node vouch --without-archive 1 2 3 4`."),
                advice());
        restart(RecoveryStatus.VOUCHED, 1, 2, 3);
        assertTrue(advice().endsWith("--without-archive 1 2 3 4`."), advice());
    }

    @Test
    void anUnfinishedCopyIsNeededIfItIsTheBest() {
        topology = topology(7, 1);
        List<Integer> voters = topology.placement(0).current();
        List<Integer> newcomers = IntStream.rangeClosed(1, 7).filter(node -> !voters.contains(node)).boxed().toList();
        int first = newcomers.getFirst();
        int second = newcomers.getLast();
        edit(edit -> edit.place(new Change.Place(0, 0, List.of(voters.getFirst(), first, second))));
        restart(RecoveryStatus.EMPTY, 1, 2, 3, 4, 5, 6, 7);
        voters.forEach(node -> logEnds.put(node, 0L));
        logEnds.putAll(Map.of(first, 5L, second, 9L));
        assertEquals(second, status().bestCopyElsewhere(status().shard(0)));
        logEnds.put(voters.getFirst(), 9L);
        assertEquals(0, status().bestCopyElsewhere(status().shard(0)));
    }

    @Test
    void aPeerThatDoesNotKnowOfANodeDoesNotHearIt() {
        topology = topology(3, 1);
        edit(edit -> topology.shards().forEach(
                shard -> edit.place(new Change.Place(shard, 0, topology.placement(shard).current().reversed()))));
        blocked.add(3);
        assertTrue(status().at(new DirectoryView(1, 0, topology)).isGone(3));
    }

    @Test
    void anUnfinishedCopyIsNeededIfItCannotBeAsked() {
        topology = topology(8, 1);
        List<Integer> voters = topology.placement(0).current();
        List<Integer> newcomers = IntStream.rangeClosed(1, 8).filter(node -> !voters.contains(node)).boxed().toList();
        edit(edit -> edit.place(new Change.Place(0, 0, newcomers)));
        down.add(newcomers.getFirst());
        assertFalse(status().shardsNeeding(down).contains(0));
        restart(RecoveryStatus.EMPTY, voters.toArray(Integer[]::new));
        assertTrue(status().shardsNeeding(down).contains(0));
    }

    @Test
    void aRestoredShardWithNoCopyNeedsAnotherRestore() {
        restart(RecoveryStatus.UNVERIFIED, 1, 2, 3, 4, 5);
        IntStream.rangeClosed(1, 5).forEach(node -> logEnds.put(node, 0L));
        assertFalse(outage().needsRecovery());
        term = 1L << Era.TERM_BITS;
        assertTrue(advice().contains("restore the cluster"));

        restart(RecoveryStatus.VOUCHED, 1, 2, 3, 4, 5);
        assertEquals("no member in reach has a copy", outage().cause());
        down.add(5);
        assertTrue(advice().startsWith("A recovery must wait, since there is no answer from node 5,"));
    }

    private Outage outage() {
        ClusterStatus status = status();
        return Outage.of(status, status.shard(0));
    }

    private String advice() {
        return outage().advice(true);
    }

    @Test
    void theLastHolderOfTheDirectorysHistoryIsNeeded() {
        topology = topology(7, 8);
        List<Integer> members = topology.placement(Shards.DIRECTORY).current();
        int outsider = IntStream.rangeClosed(1, 7).filter(node -> !members.contains(node)).findFirst().orElseThrow();
        backfilling.addAll(members.subList(0, 2));
        assertEquals("catching_up", status().state(members.getFirst()));
        assertEquals(List.of(), status().shardsNeeding(Set.of(outsider)));
        assertEquals(List.of(), status().shardsNeeding(Set.of(members.getFirst())));
        assertEquals(List.of(Shards.DIRECTORY), status().shardsNeeding(Set.of(members.getLast())));

        backfilling.addAll(members);
        assertEquals(List.of(Shards.DIRECTORY), status().shardsNeeding(Set.of(outsider)));

        IntStream.rangeClosed(1, 7).forEach(backfilling::add);
        assertEquals(List.of(), status().shardsNeeding(Set.of(outsider)), "nobody has it");
        scanning.add(outsider);
        assertEquals(List.of(Shards.DIRECTORY), status().shardsNeeding(Set.of(outsider)), "it has just restarted");
    }

    @Test
    void aCopyIsShownWithItsTimeOnceItsLeaderHasAPace() {
        assertEquals("Left to copy: 5999 entries.", copyingToOneMember().findings().getLast().what());
        copiedPerSecond = 20;
        assertEquals("Left to copy: 5999 entries, about 5 min at the present pace.",
                copyingToOneMember().findings().getLast().what());
    }

    private ClusterStatus copyingToOneMember() {
        int behind = topology.placement(0).current().getLast();
        restart(RecoveryStatus.EMPTY, behind);
        ClusterStatus status = status();
        status.shard(0).replicas().replaceAll((node, was) -> node == behind
                ? was
                : new ReplicaStatus(0, was.leader(), was.term(), was.recoveryStatus(), was.writable(),
                        was.configuration(), 6000, 6000));
        return status;
    }

    @Test
    void aLeaderThatChangedBetweenTwoReportsIsNoOutage() {
        int heir = topology.placement(0).current().get(1);
        NodeStatus beforeItLed = status().reports().get(heir);
        term++;
        restart(RecoveryStatus.UNVERIFIED, topology.placement(0).current().getFirst());
        ClusterStatus after = status();
        Map<Integer, NodeStatus> mixed = new HashMap<>(after.reports());
        mixed.put(heir, beforeItLed);
        ClusterStatus first = new ClusterStatus(after.directory(), mixed, Map.of());

        assertFalse(first.shard(0).serving());
        assertTrue(first.nodesOfLeaderlessShards().contains(heir));
        assertFalse(first.withSecondLook(mixed).shard(0).serving());
        assertEquals(after.findings(), first.withSecondLook(after.reports()).findings());
    }

    @Test
    void oneReplicaCannotReportThatItsShardHasRetiredAKey() {
        long floor = KeyRank.of(0, 2);
        topology = new Topology(topology.replicas(), topology.setsPerNode(),
                topology.nodes().stream().map(node -> new NodeEntry(node.spec(), node.state(), 0, floor, null))
                        .toList(),
                topology.authorities(), 0, topology.placements());
        ClusterStatus status = status();
        Configuration real = status.shard(0).configuration();
        ReplicaStatus claim = new ReplicaStatus(0, 1, term, RecoveryStatus.RECOVERED, false, real.withMembers(
                real.members().stream().map(member -> new Configuration.Member(member.node(), 0, floor)).toList()), 9,
                9);

        status.shard(0).replicas().put(2, claim);
        assertTrue(status.shardsHonouringOldKeys(_ -> true).contains(0));
        status.shard(0).replicas().put(3, claim);
        assertFalse(status.shardsHonouringOldKeys(_ -> true).contains(0));
    }

    @Test
    void aDamagedNodeIsAWarningAndDoesNotCountAsACopy() {
        down.add(5);
        assertEquals(List.of(), status().shardsNeeding(Set.of(3)));
        damaged.add(4);
        assertEquals("the directory and shards 0-7", Names.shards(status().shardsNeeding(Set.of(3))));
        assertEquals(List.of(), status().shardsNeeding(Set.of(4)));
        assertEquals("Mending a damaged log, and not counted as a copy until then: node 4.",
                status().findings().getLast().what());
    }

    @Test
    void membersThatAreCutOffFullOrFarBehindAreNotCountedOn() {
        String atRisk = "without node 3, the directory and shards 0-7 would have no recovered majority ";
        cutOff.addAll(List.of(4, 5));
        assertEquals(atRisk + "(cut off: nodes 4-5)", Sparing.ofStop(status(), Set.of(3)).describe());
        assertEquals(List.of(), status().shardsNeeding(Set.of(4, 5)));

        cutOff.remove(5);
        assertEquals(List.of(), status().shardsNeeding(Set.of(3)));
        full.add(5);
        assertEquals(atRisk + "(disk full: node 5) (cut off: node 4)", Sparing.ofStop(status(), Set.of(3)).describe());

        full.clear();
        ClusterStatus status = status();
        status.shard(0).replicas().replaceAll((node, was) -> node == 5
                ? was
                : new ReplicaStatus(0, was.leader(), was.term(), was.recoveryStatus(), was.writable(),
                        was.configuration(), 60_000, 60_000));
        assertEquals(List.of(0), status.shardsNeeding(Set.of(3)));
    }

    @Test
    void aNodeWhoseDiskHangsIsAWarningAndIsNotCountedOn() {
        stuck.addAll(List.of(4, 5));
        assertEquals("without node 3, the directory and shards 0-7 would have no recovered majority (stuck: nodes 4-5)",
                Sparing.ofStop(status(), Set.of(3)).describe());
        assertEquals(List.of(Finding.Level.WARNING), status().findings().stream().map(Finding::level).toList());
    }

    @Test
    void noMoveGoesToANodeThatItWouldWaitFor() {
        topology = topology(15, 60);
        assertEquals(Set.of(), status().unfitForMoves());
        down.add(1);
        stuck.add(2);
        full.add(3);
        cutOff.add(4);
        assertEquals(Set.of(1, 2, 3, 4), status().unfitForMoves());
    }

    @Test
    void aNodeThatStillAnswersWithARevokedKeyIsNotCountedOn() {
        down.add(5);
        edit(edit -> edit.raiseFloor(4, KeyRank.of(0, 2)));
        assertEquals(9, status().shardsNeeding(Set.of(3)).size());
    }

    @Test
    void aMovesOnlyTargetIsNeededBeforeAnyoneReportsTheMove() {
        topology = topology(7, 8);
        int outsider = IntStream.rangeClosed(1, 7).filter(node -> !topology.placement(0).hosts(node)).findFirst()
                .orElseThrow();
        edit(edit -> edit.place(new Change.Place(0, 0, List.of(outsider))));
        assertEquals(List.of(0), status().shardsNeeding(Set.of(outsider)));
        assertEquals(List.of(), status().shardsNeeding(Set.of(topology.placement(0).current().getFirst())));
    }

    @Test
    void aDrainThatShrinksAShardNeedsTheRestToBeSound() {
        topology = topology(2, 1);
        List<Change.Place> plan = Planner.vacate(topology, Set.of(), 1);
        assertEquals(List.of(), Sparing.ofDrain(status(), 1, plan).shardsAtRisk());
        damaged.add(2);
        assertEquals("without node 1, the directory and shard 0 would have no recovered majority (damaged: node 2)",
                Sparing.ofDrain(status(), 1, plan).describe());
    }

    @Test
    void zonesThatKeepShardsSmallOrLopsidedAreNamed() {
        topology = topology(List.of("a", "a", "a", "b", "b", "c"), 1);
        edit(edit -> edit.vacate(5, NodeState.DRAINING));
        assertTrue(status().findings().stream().map(Finding::what).toList()
                .contains("Too few members, since another would give one zone a majority: the directory and shard 0."));

        topology = topology(List.of("a", "a", "a", "b", "b", "c"), 1);
        edit(edit -> edit.vacate(5, NodeState.ABSENT));
        assertTrue(status().findings().stream().map(Finding::what).toList()
                .contains("Not repaired, since any spare would crowd a zone: node 5."));

        topology = topology(List.of("a", "a", "a", "b", "c"), 1);
        assertEquals(List.of("One zone holds a majority of the directory and shard 0."),
                status().findings().stream().map(Finding::what).toList());
    }

    private void edit(Consumer<TopologyEdit> change) {
        TopologyEdit edit = new TopologyEdit(topology, 1);
        change.accept(edit);
        topology = edit.result();
    }

    @Test
    void aMinorityDownIsAWarningAndMakesTheRestIndispensable() {
        down.addAll(List.of(4, 5));
        assertEquals(List.of(Finding.Level.WARNING), status().findings().stream().map(Finding::level).toList());
        assertEquals("the directory and shards 0-7", Names.shards(status().shardsNeeding(Set.of(3))));
        assertEquals(List.of(), status().shardsNeeding(Set.of(4)));
    }

    @Test
    void aRestartWithOneMemberAwayNamesItAndTheCommand() {
        restart(RecoveryStatus.UNVERIFIED, 1, 2, 3, 4);
        down.add(5);
        assertEquals(new Finding(Finding.Level.DOWN,
                "No writes to the directory and shards 0-7: no answer from node 5; nodes 1-4 restarted and unverified.",
                "Start node 5. Failing that, and if no disk of nodes 1-4 was restored from a copy, run"
                        + " `hawser node vouch 1 2 3 4`."),
                status().findings().getFirst());
    }

    @Test
    void aLoneMemberThatRestartedInAMoveIsSaidToWaitForTheNewOnes() {
        topology = new Topology(topology.replicas(), topology.setsPerNode(), topology.nodes(), topology.authorities(),
                0,
                Collections.nCopies(9, new Placement(List.of(new Placement.Generation(List.of(1), 0)), 0)
                        .withGeneration(List.of(1, 2, 3), 1)));
        restart(RecoveryStatus.UNVERIFIED, 1);
        down.add(3);
        assertTrue(status().findings().getFirst().advice().matches("Start node 3.*`hawser node vouch 1`."));
    }

    @Test
    void aLeaderThatOnlyItsPeersHearTakesNoWrites() {
        int leader = topology.placement(0).current().getFirst();
        blocked.add(leader);
        assertFalse(status().shard(0).serving());
        List<Finding> findings = status().findings();
        assertEquals(List.of(Finding.Level.DOWN, Finding.Level.WARNING),
                findings.stream().map(Finding::level).toList());
        assertTrue(findings.getFirst().what().endsWith("led by node " + leader + ", which does not answer clients."));
        assertTrue(findings.getLast().advice().contains("listen-client"), findings.toString());
    }

    @Test
    void fullDisksAreNamedAsTheCause() {
        full.addAll(List.of(1, 2, 3));
        assertEquals(List.of(new Finding(Finding.Level.DOWN, "No writes to shards 0-7: the disk is full on nodes 1-3.",
                "Make room there, and writes resume by themselves.")), status().findings());
    }

    @Test
    void lossIsOfferedOnlyWhenNothingElseWillDo() {
        restart(RecoveryStatus.EMPTY, 1, 2);
        restart(RecoveryStatus.UNVERIFIED, 3, 4, 5);
        assertFalse(status().findings().toString().contains("--accept-loss"));
        restart(RecoveryStatus.EMPTY, 3);
        assertTrue(status().findings().getFirst().advice().endsWith("`hawser node vouch --accept-loss 1 2 3`."));
    }

    @Test
    void halfOfSixHundredNodesDownStillFitsAScreen() {
        topology = topology(600, 4096);
        new SplittableRandom(1).ints(400, 1, 601).forEach(down::add);
        List<Finding> findings = status().findings();
        assertEquals(7, findings.size());
        findings.forEach(finding -> assertTrue(finding.what().length() < 200, finding.what()));
    }
}
