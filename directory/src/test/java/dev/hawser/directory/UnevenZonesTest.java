package dev.hawser.directory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.directory.placement.Planner;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.NodeState;
import dev.hawser.directory.topology.Topology;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** Plans for clusters whose zones differ in size, and whose nodes are not all up. */
class UnevenZonesTest {
    /** One node for each letter, in the zone of that name. */
    private static TestCluster cluster(String zones, int replicas, int level) {
        TestCluster cluster = new TestCluster(IntStream.range(0, zones.length())
                .mapToObj(at -> TestCluster.spec(at + 1, zones.substring(at, at + 1))).toList(), 8, replicas, 1);
        cluster.raise(level);
        return cluster;
    }

    private static String zones(Topology topology, List<Integer> members) {
        return members.stream().map(node -> topology.node(node).spec().zone()).sorted().collect(Collectors.joining());
    }

    private static Set<String> zonesOfShards(TestCluster cluster) {
        return cluster.topology().placements().stream().map(each -> zones(cluster.topology(), each.target()))
                .collect(Collectors.toSet());
    }

    private static void stayAway(TestCluster cluster, int node) {
        cluster.topology().shardPeers(node).forEach(peer -> cluster.commit(cluster.absence(node, peer)));
    }

    private static void run(TestCluster cluster, List<Change.Place> plan, Change... more) {
        assertNull(cluster.run(Stream.<List<? extends Change>>of(
                List.of(new Change.Premise(cluster.topology().asOrdered())), plan, List.of(more))
                .<Change>flatMap(List::stream).toList()));
    }

    @Example
    void newZonesThatAreDownCostNoShardAMember() {
        TestCluster cluster = cluster("aaaaa", 5, Build.THIRD_LEVEL);
        IntStream.rangeClosed(6, 9)
                .forEach(id -> cluster.run(new Change.AddNode(TestCluster.spec(id, id < 8 ? "b" : "c"))));
        run(cluster, Planner.rebalance(cluster.topology(), Set.of(6, 7, 8, 9), _ -> 1));
        assertEquals(Set.of("aaaaa"), zonesOfShards(cluster));
        run(cluster, Planner.rebalance(cluster.topology(), Set.of(7, 8, 9), _ -> 1));
        assertEquals(Set.of("aaaab"), zonesOfShards(cluster));
    }

    @Example
    void theLastNodeOfAZoneIsSucceededByOneThatIsUp() {
        Topology topology = cluster("abcab", 3, Build.THIRD_LEVEL).topology();
        List<Change.Place> plan = Planner.vacate(topology, Set.of(5), 3);
        assertEquals(topology.hostedShards(3), plan.stream().map(Change.Place::shard).toList());
        plan.forEach(place -> assertTrue(place.voters().size() == 3
                && (!place.voters().contains(5) || topology.placement(place.shard()).hosts(5)), place.toString()));
    }

    @Example
    void noRepairGivesAZoneTheMajority() {
        TestCluster cluster = cluster("aaabbc", 5, Build.THIRD_LEVEL);
        stayAway(cluster, 5);
        assertEquals(NodeState.ABSENT, cluster.topology().node(5).state());
        run(cluster, Planner.rebalance(cluster.topology(), Set.of(5), _ -> 1));
        assertEquals(Set.of("aabbc"), zonesOfShards(cluster));

        cluster.run(new Change.AddNode(TestCluster.spec(7, "c")));
        run(cluster, Planner.rebalance(cluster.topology(), Set.of(5), _ -> 1));
        assertEquals(Set.of("aabcc"), zonesOfShards(cluster));
    }

    @Example
    void aRepairOfTheSecondLevelKeepsItsEffect() {
        TestCluster cluster = cluster("aaabbc", 5, Build.SECOND_LEVEL);
        stayAway(cluster, 5);
        assertEquals(Set.of("aaabc"), zonesOfShards(cluster));
    }

    @Example
    void aDrainGivesUpASeatThatWouldGiveAZoneTheMajority() {
        TestCluster cluster = cluster("aaabbc", 5, Build.SECOND_LEVEL);
        assertNull(cluster.run(Stream.<Change>concat(Planner.vacate(cluster.topology(), Set.of(), 5).stream(),
                Stream.of(new Change.DrainNode(5))).toList()));
        assertEquals(Set.of("aabc"), zonesOfShards(cluster));
        assertEquals(List.of(), Planner.mendable(cluster.topology()));
    }

    @Example
    void aZoneThatWasFoundedWithTheMajorityIsStillRepaired() {
        TestCluster cluster = cluster("aaaabc", 5, Build.THIRD_LEVEL);
        stayAway(cluster, 1);
        assertEquals(Set.of("aaabc"), zonesOfShards(cluster));
        assertFalse(cluster.topology().placements().stream().anyMatch(each -> each.target().contains(1)));
    }

    @Property(tries = 150)
    void noPlanShrinksAShardOrFeedsADownNodeOrALargeZone(@ForAll @IntRange(min = 1, max = 9) int nodes,
            @ForAll @IntRange(min = 0, max = 2) int half, @ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int firstZones = 1 + random.nextInt(4);
        TestCluster cluster = cluster(IntStream.range(0, nodes).mapToObj(_ -> zone(random, firstZones))
                .collect(Collectors.joining()), 2 * half + 1, Build.THIRD_LEVEL);
        for (int step = 0; step < 6; step++) {
            change(cluster, random);
            Topology now = cluster.topology();
            Set<Integer> down = now.active().stream().map(NodeSpec::id).filter(_ -> random.nextInt(3) == 0)
                    .collect(Collectors.toSet());
            List<List<Change.Place>> plans = List.of(Planner.rebalance(now, down, shard -> 2 + shard % 3),
                    Planner.rebalanceLeaders(now, down, _ -> 1), Planner.move(now, down, 8, 0));
            plans.stream().flatMap(List::stream).forEach(place -> assertHarmless(now, down, place));
            run(cluster, plans.get(random.nextInt(plans.size())));
            cluster.settleAll();
        }
    }

    private static String zone(SplittableRandom random, int zones) {
        return Character.toString('a' + random.nextInt(1 + random.nextInt(zones)));
    }

    private static void change(TestCluster cluster, SplittableRandom random) {
        Topology now = cluster.topology();
        int node = now.active().get(random.nextInt(now.active().size())).id();
        switch (now.active().size() == 1 ? 0 : random.nextInt(4)) {
            case 0, 1 -> cluster.run(new Change.AddNode(TestCluster.spec(now.nodes().size() + 1, zone(random, 6))));
            case 2 -> run(cluster, Planner.vacate(now, Set.of(), node), new Change.DrainNode(node));
            default -> stayAway(cluster, node);
        }
    }

    private static void assertHarmless(Topology topology, Set<Integer> down, Change.Place place) {
        List<Integer> before = topology.placement(place.shard()).target();
        String was = zones(topology, before);
        String is = zones(topology, place.voters());
        String what = was + " " + before + " to " + is + " " + place.voters();
        assertTrue(is.length() >= was.length(), what);
        assertTrue(Collections.disjoint(down, place.voters().stream().filter(node -> !before.contains(node)).toList()),
                what);
        if (topology.active().stream().map(NodeSpec::zone).distinct().count() >= 3) {
            is.chars().forEach(zone -> assertTrue(is.chars().filter(each -> each == zone).count() <= Math
                    .max(Math.max(1, topology.replicas() / 2), was.chars().filter(each -> each == zone).count()),
                    what));
        }
    }
}
