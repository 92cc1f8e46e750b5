package dev.hawser.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.NodeState;
import dev.hawser.directory.topology.Topology;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RemovalAgesTest {
    private long seconds = -1000;

    /** Node N is removed at index 10 N. */
    private static Topology withRemoved(int nodes) {
        return new Topology(5, 1, IntStream.rangeClosed(1, nodes).mapToObj(id -> NodeEntry
                .joining(new NodeSpec(id, "z", "p:1", "c:1", "h:1"), 0, 0).withState(NodeState.REMOVED, 10L * id))
                .toList(), List.of(), 0, List.of());
    }

    @Test
    void aRemovalIsOldAMinuteAfterThisNodeHeardOfIt() {
        RemovalAges ages = new RemovalAges(() -> TimeUnit.SECONDS.toNanos(seconds));
        ages.review(withRemoved(1));
        seconds += 59;
        ages.review(withRemoved(2));
        assertEquals(0, ages.newestOld());
        seconds += 1;
        assertEquals(10, ages.newestOld());
        seconds += 59;
        assertEquals(20, ages.newestOld());
    }
}
