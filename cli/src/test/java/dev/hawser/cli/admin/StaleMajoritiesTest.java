package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.NodeState;
import dev.hawser.directory.topology.Placement;
import dev.hawser.directory.topology.Topology;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StaleMajoritiesTest {
    private static final Set<Integer> NONE = Set.of();

    /** The directory is on 1-5. The one shard was on 6-10, and has moved to 9-13. */
    private static Topology withRemoved(Integer... removed) {
        List<NodeEntry> nodes = IntStream.rangeClosed(1, 14)
                .mapToObj(id -> new NodeEntry(new NodeSpec(id, "z", "p:1", "c:1", "h:1"),
                        List.of(removed).contains(id) ? NodeState.REMOVED : NodeState.ACTIVE, 0, 1, null))
                .toList();
        return new Topology(5, 1, nodes, List.of(), 0, List.of(placement(1), placement(6, 9)));
    }

    private static Placement placement(Integer... firsts) {
        return new Placement(Stream.of(firsts)
                .map(first -> new Placement.Generation(IntStream.range(first, first + 5).boxed().toList(), 0)).toList(),
                firsts.length - 1);
    }

    private static Set<Integer> holdingUpRemoval(Topology topology, int node, Integer... unheard) {
        return StaleMajorities.confirmingKeys(topology, Set.of(node), Set.of(node)).among(Set.of(unheard));
    }

    @Test
    void aPastGenerationCounts() {
        assertEquals(NONE, holdingUpRemoval(withRemoved(6), 6, 7, 11, 12, 13));
        assertEquals(Set.of(7, 8), holdingUpRemoval(withRemoved(6), 6, 7, 8, 14));
    }

    @Test
    void nodesRemovedEarlierMayLie() {
        assertEquals(Set.of(8), holdingUpRemoval(withRemoved(6, 7), 6, 8));
        assertEquals(NONE, holdingUpRemoval(withRemoved(6, 7, 8), 6, 9, 10));
    }

    @Test
    void theDirectoryCountsForANodeThatItNeverHeld() {
        assertEquals(NONE, holdingUpRemoval(withRemoved(14), 14, 1, 2));
        assertEquals(Set.of(1, 2, 3), holdingUpRemoval(withRemoved(14), 14, 1, 2, 3));
    }

    @Test
    void theOldKeysOfARotationMayLieUnlessTheyAreAMajorityAnyway() {
        assertEquals(Set.of(3), StaleMajorities.confirmingKeys(withRemoved(), Set.of(1, 2), NONE).among(Set.of(3)));
        StaleMajorities all = StaleMajorities.confirmingKeys(withRemoved(), Set.of(1, 2, 3, 4, 5), NONE);
        assertEquals(NONE, all.among(Set.of(1, 2)));
        assertEquals(Set.of(1, 2, 3), all.among(Set.of(1, 2, 3)));
    }

    @Test
    void onlyAMajorityThatHasNotHeardKeepsHonouringACredential() {
        StaleMajorities majorities = StaleMajorities.honouringCredential(withRemoved(1));
        assertEquals(NONE, majorities.among(Set.of(2, 3, 6, 7, 14)));
        assertEquals(Set.of(6, 7, 8), majorities.among(Set.of(2, 6, 7, 8)));
    }
}
