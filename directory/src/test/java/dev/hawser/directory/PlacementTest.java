package dev.hawser.directory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.directory.placement.Planner;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.Topology;
import dev.hawser.directory.topology.ZoneRule;
import dev.hawser.protocol.Shards;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class PlacementTest {
    private static int zoneLimit(Topology topology) {
        return new ZoneRule(topology.active(), topology.replicas()).limit();
    }

    private static void assertSound(Topology topology) {
        assertSound(topology, _ -> Math.min(5, topology.active().size()));
    }

    private static void assertSound(Topology topology, IntUnaryOperator sizeOfShard) {
        Set<Integer> active = topology.active().stream().map(NodeSpec::id).collect(Collectors.toSet());
        topology.shards().forEach(shard -> {
            List<Integer> set = topology.placement(shard).target();
            assertEquals(sizeOfShard.applyAsInt(shard), Set.copyOf(set).size());
            assertTrue(active.containsAll(set));
        });
        assertTrue(new Spread(topology).mostInOneZone() <= zoneLimit(topology));
    }

    /** The most members that a shard can have now. Among three zones none may gain a third seat, or lose one that it had. */
    private static int room(Topology before, int shard, Topology now) {
        Map<String, Long> zones = now.active().stream()
                .collect(Collectors.groupingBy(NodeSpec::zone, Collectors.counting()));
        return (int) Math.min(5, zones.entrySet().stream().mapToLong(zone -> {
            long had = before.placement(shard).target().stream()
                    .filter(node -> before.node(node).spec().zone().equals(zone.getKey())).count();
            return zones.size() < 3 ? zone.getValue() : Math.min(zone.getValue(), Math.max(2, had));
        }).sum());
    }

    @Property(tries = 150)
    void anyInventoryIsPlacedWithinTheZoneRule(@ForAll @IntRange(min = 1, max = 40) int nodes,
            @ForAll @IntRange(min = 1, max = 6) int zones, @ForAll @IntRange(min = 1, max = 100) int shards,
            @ForAll @IntRange(min = 1, max = 4) int sets, @ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<NodeSpec> uneven = IntStream.rangeClosed(1, nodes)
                .mapToObj(id -> TestCluster.spec(id, "z" + random.nextInt(1 + random.nextInt(zones)))).toList();
        assertSound(new TestCluster(uneven, shards, sets).topology());
    }

    @Property(tries = 40)
    void equalZonesShareEvenlyWithFewPeers(@ForAll @IntRange(min = 2, max = 40) int perZone,
            @ForAll @IntRange(min = 3, max = 5) int zones) {
        Topology topology = new TestCluster(perZone * zones, zones, 1024).topology();
        Spread spread = new Spread(topology);
        assertTrue(spread.mostInOneZone() <= 2);
        assertTrue(spread.peers().getMax() <= 16, spread.peers().toString());
        assertTrue(spread.replicas().getMax() <= spread.replicas().getAverage() * 1.1 + 1,
                spread.replicas().toString());
        assertTrue(spread.leaders().getMax() <= spread.leaders().getAverage() * 1.1 + 2, spread.leaders().toString());
        for (int shard = 1; shard < topology.shardCount(); shard++) {
            assertFalse(topology.placement(shard).target().containsAll(topology.placement(shard - 1).target()));
        }
    }

    @Example
    void aLeadersShardsHaveDifferentSuccessors() {
        Map<Integer, Long> heirs = new Spread(new TestCluster(5, 5, 399).topology()).sets()
                .filter(set -> set.getFirst() == 1)
                .collect(Collectors.groupingBy(set -> set.get(1), Collectors.counting()));
        assertEquals(Map.of(2, 20L, 3, 20L, 4, 20L, 5, 20L), heirs);
    }

    @Example
    void linksAreSymmetricAndReachTwoThousandNodesInFewHops() {
        Directory directory = new TestCluster(2000, 3, 64).directory;
        Map<Integer, Set<Integer>> links = IntStream.rangeClosed(1, 2000).boxed()
                .collect(Collectors.toMap(node -> node, node -> directory.peersOf(node).keySet()));
        links.forEach((node, peers) -> peers.forEach(peer -> assertTrue(links.get(peer).contains(node))));
        Set<Integer> reached = new HashSet<>(Set.of(1));
        for (int hop = 0; hop < 10; hop++) {
            List.copyOf(reached).forEach(node -> reached.addAll(links.get(node)));
        }
        assertEquals(2000, reached.size());
    }

    @Property(tries = 40)
    void anySeriesOfOperationsEndsSoundAndAtRest(@ForAll @IntRange(min = 2, max = 30) int nodes, @ForAll long seed) {
        TestCluster cluster = new TestCluster(nodes, 3, 48);
        SplittableRandom random = new SplittableRandom(seed);
        for (int step = 0; step < 8; step++) {
            Topology now = cluster.topology();
            int node = now.active().get(random.nextInt(now.active().size())).id();
            assertNull(cluster
                    .run(switch (random.nextInt(Math.min(4, now.placement(Shards.DIRECTORY).current().size() + 1))) {
                        case 0 -> List.of(new Change.AddNode(TestCluster.spec(now.nodes().size() + 1, "z" + node % 3)));
                        case 1 -> Planner.move(now, Set.of(), 10, random.nextInt(48));
                        case 2 -> List.of(new Change.DrainNode(node));
                        default -> List.of(Change.RemoveNode.byForce(node));
                    }));
            if (cluster.topology().placement(Shards.DIRECTORY).moving()) {
                cluster.commit(cluster.settled(Shards.DIRECTORY));
            }
            Topology next = cluster.topology();
            now.shards().forEach(shard -> assertTrue(next.placement(shard).target().size() >= Math
                    .min(now.placement(shard).target().size(), room(now, shard, next)), "a seat was given up"));
        }
        Topology last = cluster.topology();
        assertNull(cluster.run(Planner.rebalance(last, Set.of(), _ -> 1)));
        assertSound(cluster.topology(), shard -> room(last, shard, last));
        assertEquals(List.of(), Planner.rebalance(cluster.topology(), Set.of(), _ -> 1));
    }

    @Example
    void aMoveChangesMembersAndKeepsEveryNodesShare() {
        TestCluster cluster = new TestCluster(15, 3, 1024);
        Spread before = new Spread(cluster.topology());
        List<Change.Place> plan = Planner.move(cluster.topology(), Set.of(), 300, 900);
        assertEquals(300, plan.size());
        plan.forEach(place -> assertFalse(cluster.genesis.voters(place.shard()).containsAll(place.voters())));
        assertNull(cluster.run(plan));
        assertEquals(before.replicas().toString(), new Spread(cluster.topology()).replicas().toString());
        assertEquals(before.peers().toString(), new Spread(cluster.topology()).peers().toString());
    }

    @Example
    void noPlanGivesAnythingToANodeThatIsDown() {
        Topology topology = new TestCluster(15, 3, 100).topology();
        Stream.of(Planner.move(topology, Set.of(1), 100, 0),
                Planner.rebalance(topology, Set.of(1), shard -> topology.placement(shard).hosts(1) ? 1 : 10))
                .flatMap(List::stream).forEach(place -> assertTrue(
                        !place.voters().contains(1) || topology.placement(place.shard()).hosts(1), place.toString()));
    }

    @Example
    void aNewNodeGetsItsShareFromFewMoves() {
        TestCluster cluster = new TestCluster(600, 3, 4096);
        cluster.run(new Change.AddNode(TestCluster.spec(601, "z1")));
        List<Change.Place> plan = Planner.rebalance(cluster.topology(), Set.of(), _ -> 1);
        assertNull(cluster.run(plan));
        assertTrue(plan.size() < 60, plan.size() + " moves");
        assertTrue(cluster.directory.hostedShards(601).size() >= 0.8 * 4096 * 5 / 601);
        assertTrue(new Spread(cluster.topology()).peers().getMax() <= 16);
    }

    @Example
    void rebalanceRelievesTheNodesOfHotShards() {
        TestCluster cluster = new TestCluster(30, 3, 300);
        List<Integer> hot = cluster.directory.hostedShards(1);
        assertNull(cluster.run(Planner.rebalance(cluster.topology(), Set.of(), shard -> hot.contains(shard) ? 10 : 1)));
        int[] load = new int[31];
        IntStream.range(0, 300).forEach(shard -> cluster.topology().placement(shard).target()
                .forEach(node -> load[node] += hot.contains(shard) ? 10 : 1));
        assertTrue(Arrays.stream(load).max().orElseThrow() < 1.2 * Arrays.stream(load).sum() / 30);
        assertSound(cluster.topology());
        assertTrue(new Spread(cluster.topology()).peers().getMax() <= 16);
    }
}
