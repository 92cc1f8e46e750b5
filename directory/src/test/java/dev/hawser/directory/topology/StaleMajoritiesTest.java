package dev.hawser.directory.topology;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StaleMajoritiesTest {
    private static final Set<Integer> NONE = Set.of();

    /** The directory is on 1-5. The one shard was on 6-10, and has moved to 9-13. */
    private static Topology withRemoved(Integer... removed) {
        return topology(Set.of(removed), NONE);
    }

    private static Topology topology(Set<Integer> removed, Set<Integer> rotated) {
        List<NodeEntry> nodes = IntStream.rangeClosed(1, 14)
                .mapToObj(id -> NodeEntry.joining(new NodeSpec(id, "z", "p:1", "c:1", "h:1"), 0, 0))
                .map(node -> rotated.contains(node.id()) ? node.withFloor(2) : node)
                .map(node -> removed.contains(node.id()) ? node.withState(NodeState.REMOVED, 1) : node)
                .toList();
        return new Topology(5, 1, nodes, List.of(), 0, List.of(placement(1), placement(6, 9)));
    }

    private static Placement placement(Integer... firsts) {
        return new Placement(Stream.of(firsts)
                .map(first -> new Placement.Generation(IntStream.range(first, first + 5).boxed().toList(), 0)).toList(),
                firsts.length - 1);
    }

    private static Set<Integer> holdingUpRemoval(Topology topology, int node, Integer... unheard) {
        return StaleMajorities.believingKeys(topology, Set.of(node)).among(Set.of(unheard));
    }

    @Test
    void aPastGenerationCounts() {
        assertEquals(NONE, holdingUpRemoval(withRemoved(6), 6, 7, 11, 12, 13));
        assertEquals(Set.of(7, 8), holdingUpRemoval(withRemoved(6), 6, 7, 8, 14));
    }

    @Test
    void nodesRemovedEarlierMayLie() {
        assertEquals(Set.of(8), holdingUpRemoval(withRemoved(6, 7), 6, 8));
        assertEquals(Set.of(9, 10), holdingUpRemoval(withRemoved(6, 7, 8), 6, 9, 10));
    }

    @Test
    void theDirectoryCountsForANodeThatItNeverHeld() {
        assertEquals(NONE, holdingUpRemoval(withRemoved(14), 14, 1, 2));
        assertEquals(Set.of(1, 2, 3), holdingUpRemoval(withRemoved(14), 14, 1, 2, 3));
    }

    @Test
    void keysThatEarlierOrdersRetiredMayLie() {
        assertEquals(NONE, holdingUpRotation(Set.of(6), 6, 8));
        assertEquals(Set.of(8), holdingUpRotation(Set.of(6, 7), 7, 8));
    }

    @Test
    void retiredKeysThatAreAMajorityByThemselvesCanMisleadAnyMemberOfTheShard() {
        assertEquals(Set.of(9, 13), holdingUpRotation(Set.of(6, 7, 8), 8, 9, 13, 14));
    }

    @Test
    void aMajorityOfTheDirectoryCanMisleadEveryNode() {
        assertEquals(NONE, holdingUpRotation(Set.of(1, 2), 2, 14));
        assertEquals(Set.of(14), holdingUpRotation(Set.of(1, 2, 3), 3, 14));
    }

    @Test
    void aNodeThatSharesNoShardWithTheKeyIsNotWaitedFor() {
        Set<Integer> all = IntStream.rangeClosed(1, 14).boxed().collect(Collectors.toSet());
        assertEquals(NONE, holdingUpRotation(all, 6, 14));
        assertEquals(NONE, holdingUpRotation(all, 14, 6, 7, 8));
    }

    private static Set<Integer> holdingUpRotation(Set<Integer> everRotated, int node, Integer... unheard) {
        return StaleMajorities.believingKeys(topology(NONE, everRotated), Set.of(node)).among(Set.of(unheard));
    }

    @Test
    void onlyAMajorityThatHasNotHeardKeepsHonouringACredential() {
        StaleMajorities majorities = StaleMajorities.honouringCredential(withRemoved());
        assertEquals(NONE, majorities.among(Set.of(2, 3, 6, 7, 14)));
        assertEquals(Set.of(6, 7, 8), majorities.among(Set.of(2, 6, 7, 8)));
    }

    @Test
    void aRemovedNodeIsPartOfSuchAMajorityUntilItHasHandedOver() {
        StaleMajorities majorities = StaleMajorities.honouringCredential(withRemoved(1, 8));
        assertEquals(NONE, majorities.among(Set.of(2, 6, 7, 14)));
        assertEquals(Set.of(1, 2, 3), majorities.among(Set.of(2, 3, 6, 7, 14)));
        assertEquals(Set.of(11, 12, 13), StaleMajorities.honouringCredential(withRemoved(11, 12, 13)).among(NONE));
    }
}
