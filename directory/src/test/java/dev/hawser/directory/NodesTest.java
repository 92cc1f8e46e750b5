package dev.hawser.directory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.KeyRank;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Reports;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.NodeState;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodesTest {
    private final TestCluster cluster = new TestCluster(15, 3, 60);
    private final Directory directory = cluster.directory;

    private List<Integer> peersOf(int node) {
        return List.copyOf(cluster.topology().shardPeers(node));
    }

    @Test
    void fromTheSecondLevelNodesMoveAndMaySwapAddresses() {
        NodeSpec one = cluster.topology().node(1).spec();
        NodeSpec two = cluster.topology().node(2).spec();
        Change swap = new Change.SetAddresses(List.of(two.withId(1), one.withId(2)));
        assertFalse(directory.wantsReport(cluster.sign(cluster.command(List.of(swap)), 0)));
        Id128 order = Id128.random(cluster.random);
        Change raise = new Change.RaiseLevel(2, IntStream.rangeClosed(1, 15).mapToObj(
                node -> cluster.signer(node).seal(Change.RaiseLevel.digest(directory.cluster(), order, 2))).toList());
        cluster.commit(cluster.sign(new SignedCommand(order, "operator", 0, List.of(raise)), 0));

        assertEquals("node 2 already has that address", cluster.run(new Change.SetAddresses(List.of(two.withId(1)))));
        assertNull(cluster.run(swap));
        assertEquals(new NodeSpec(1, one.zone(), two.peer(), two.client(), two.http()),
                cluster.topology().node(1).spec());
        assertEquals(one.client(), directory.routes().nodes().get(1).address());
        assertNull(cluster.run(Change.RemoveNode.byForce(1)));
        assertEquals("node 1 has been removed", cluster.run(new Change.SetAddresses(List.of(two.withId(1)))));
    }

    @Test
    void removalCutsOffAndReplacesInOneRecord() {
        int node = cluster.genesis.voters(Shards.DIRECTORY).getFirst();
        List<Integer> held = directory.hostedShards(node);
        assertNull(cluster.run(Change.RemoveNode.byForce(node)));
        assertEquals(KeyRank.NONE_VALID, directory.keyFloor(node));
        assertEquals(Map.of(), directory.peersOf(node));
        assertTrue(directory.routes().shards().stream().noneMatch(members -> members.contains(node)));
        for (int shard : held) {
            assertEquals(1, directory.orderedAt(shard, 1));
            assertEquals(5, directory.voters(shard, 1).size());
            assertFalse(directory.voters(shard, 1).contains(node));
        }
        cluster.settleAll();
        assertEquals(List.of(), directory.hostedShards(node));
        assertEquals("node " + node + " has been removed", cluster.run(new Change.RestoreNode(node)));
        assertNotNull(cluster.run(new Change.AddNode(TestCluster.spec(node, "z0"))));
        assertFalse(directory.wantsReport(cluster.keyInUse(node, 2)));
    }

    @Test
    void aRemovalIsRefusedIfAnotherHasOvertakenItsCheck() {
        List<Integer> voters = cluster.genesis.voters(0);
        long checkedAt = directory.version();
        assertNull(cluster.run(new Change.RemoveNode(voters.get(0), checkedAt)));
        assertEquals("node " + voters.get(0) + " was removed meanwhile; run the command again",
                cluster.run(new Change.RemoveNode(voters.get(1), checkedAt)));
        assertNull(cluster.run(new Change.RemoveNode(voters.get(1), directory.version())));
    }

    @Test
    void onlyForceRemovesAMajorityOfAShard() {
        List<Integer> voters = cluster.genesis.voters(0);
        voters.subList(0, 2).forEach(node -> assertNull(cluster.run(new Change.RemoveNode(node, directory.version()))));
        int third = voters.get(2);
        assertEquals("without node " + third + ", a shard would have too few members left for a majority",
                cluster.run(new Change.RemoveNode(third, directory.version())));
        assertFalse(cluster.topology().node(third).removed());
        assertNull(cluster.run(Change.RemoveNode.byForce(third)));
    }

    @Test
    void aPlacementMustReplaceTheNewestGeneration() {
        List<Integer> voters = List.of(1, 2, 3, 4, 5);
        assertNull(cluster.run(new Change.Place(0, 0, voters)));
        assertNotNull(cluster.run(new Change.Place(0, 0, voters)));
        assertNotNull(cluster.run(new Change.Place(0, 1, List.of(1, 1, 2))));
        assertNotNull(cluster.run(new Change.Place(0, 1, List.of(1, 2, 16))));
        assertNotNull(cluster.run(new Change.Place(60, 0, voters)));
        assertNotNull(cluster.run(new Change.DrainNode(9), new Change.Place(0, 1, List.of(1, 2, 9))));
        assertEquals(1, directory.orderedGeneration(0));
    }

    @Test
    void aMoveSettlesOnlyOnTheNewMembersWord() {
        List<Integer> old = cluster.genesis.voters(0);
        List<Integer> moved = IntStream.rangeClosed(1, 15).filter(n -> !old.contains(n)).limit(5).boxed().toList();
        cluster.run(new Change.Place(0, 0, moved));
        LogPosition position = LogPosition.origin(directory.cluster(), 0);
        CheckpointBody body = new CheckpointBody(0, position, 1);
        cluster.commit(Reports.settled(new Checkpoint(body,
                old.stream().map(node -> cluster.signer(node).seal(body.digest(directory.cluster()))).toList())));
        assertTrue(directory.hosts(0, old.getFirst()) && directory.hosts(0, moved.getFirst()));

        assertEquals(Set.of(0), cluster.commit(cluster.settled(0)).changedShards());
        assertFalse(directory.hosts(0, old.getFirst()));
        assertEquals(moved, directory.routes().shards().getFirst());
        assertFalse(directory.wantsReport(cluster.settled(0)));
    }

    @Test
    void repairTakesAMajorityOfTheNodesPeers() {
        List<Integer> peers = peersOf(1);
        int stranger = IntStream.rangeClosed(2, 15).filter(node -> !peers.contains(node)).findFirst().orElseThrow();
        assertFalse(directory.wantsReport(cluster.absence(1, stranger)));
        for (int peer : peers.subList(0, peers.size() / 2)) {
            byte[] report = cluster.absence(1, peer);
            cluster.commit(report);
            assertFalse(directory.wantsReport(report));
            cluster.commit(cluster.absence(1, peer));
        }
        assertEquals(NodeState.ACTIVE, cluster.topology().node(1).state());

        cluster.commit(cluster.absence(1, peers.getLast()));
        assertEquals(NodeState.ABSENT, cluster.topology().node(1).state());
        assertTrue(new Spread(cluster.topology()).sets().allMatch(set -> set.size() == 5 && !set.contains(1)));
    }

    @Test
    void oldReportsDoNotAddUp() {
        for (int peer : peersOf(1)) {
            cluster.commit(cluster.absence(1, peer));
            cluster.nowMillis += Absences.FRESH_MILLIS + 1;
        }
        assertEquals(NodeState.ACTIVE, cluster.topology().node(1).state());
    }

    @Test
    void repairNeverShrinksAShard() {
        TestCluster five = new TestCluster(5, 5, 4);
        IntStream.rangeClosed(2, 5).forEach(peer -> five.commit(five.absence(1, peer)));
        assertEquals(five.genesis.topology().placements(), five.topology().placements());
    }

    @Test
    void aCopyThatReplaysTheLogEndsTheSame() {
        cluster.run(Change.RemoveNode.byForce(3), new Change.DrainNode(4));
        peersOf(1).forEach(peer -> cluster.commit(cluster.absence(1, peer)));
        cluster.settleAll();
        Directory copy = new Directory(Genesis.decode(cluster.genesis.encode()));
        cluster.log.forEach(copy::apply);
        assertEquals(directory.position(), copy.position());
        assertEquals(cluster.topology().placements(), copy.topology().placements());
        assertEquals(cluster.topology().nodes(), copy.topology().nodes());
    }
}
