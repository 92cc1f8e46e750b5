package dev.hawser.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.directory.topology.Placement;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.RecoveryStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardStatusTest {
    private static final List<Integer> OLD = List.of(1, 2, 3);
    private static final List<Integer> NEW = List.of(3, 4, 5);
    private static final Configuration MOVED = new Configuration(1, NEW, 1, NEW, false, List.of());
    private static final ReplicaStatus EMPTIED = new ReplicaStatus(0, 0, 0, RecoveryStatus.EMPTY, false,
            Configuration.founding(OLD), 0, 0);

    /** Nodes 1 to 3 are emptied, and no replica sees a leader. */
    private static List<Integer> left(Configuration committed, int... copies) {
        Map<Integer, ReplicaStatus> replicas = new HashMap<>(Map.of(1, EMPTIED, 2, EMPTIED, 3, EMPTIED));
        IntStream.of(copies).forEach(node -> replicas.put(node,
                new ReplicaStatus(0, 0, 2, RecoveryStatus.UNVERIFIED, false, committed, 9, 9)));
        ShardStatus shard = new ShardStatus(0,
                new Placement(List.of(new Placement.Generation(OLD, 0), new Placement.Generation(NEW, 7)), 0),
                replicas);
        return IntStream.rangeClosed(1, 5).filter(shard::hasLeft).boxed().toList();
    }

    @Test
    void aShardHasLeftItsOldMembersOnceAMajorityOfTheNewHaveItAfterTheMove() {
        assertEquals(List.of(1, 2), left(MOVED, 4, 5));
        assertEquals(List.of(), left(MOVED, 4));
        assertEquals(List.of(), left(new Configuration(0, OLD, 1, NEW, true, List.of()), 4, 5));
    }
}
