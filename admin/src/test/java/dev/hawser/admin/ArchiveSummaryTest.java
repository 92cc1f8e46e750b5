package dev.hawser.admin;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.directory.placement.KeptLogs;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.RecoveryStatus;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ArchiveSummaryTest {
    private static final Topology ONE_SHARD = Genesis.create(
            IntStream.rangeClosed(1, 3).mapToObj(id -> new NodeSpec(id, "z" + id, "n:1", "n:2", "n:3")).toList(), 1,
            AuthorityKey.first(new VerifyingKey(Hash.ZERO), new byte[0]), Id128.ZERO).topology();
    private static final NodeArchive.Shard NO_LAG = new NodeArchive.Shard(0, 1, 0, 100, 0, 0);

    /** A node that leads the shard in a term, as far as it knows. */
    private static NodeStatus leader(int node, long term, NodeArchive.Shard... measured) {
        return member(node, node, term, measured);
    }

    private static NodeStatus member(int node, int leader, long term, NodeArchive.Shard... measured) {
        ReplicaStatus replica = new ReplicaStatus(0, leader, term, RecoveryStatus.RECOVERED, node == leader,
                Configuration.founding(List.of(1, 2, 3)), 1, 1);
        return new NodeStatus(node, 1, 1, 0, node, 0, 0, false, List.of(), Map.of(), Map.of(), List.of(),
                List.of(replica), new NodeVersion("dev", 1, 1), false, null, 0,
                new NodeArchive(1, 0, ArchiveLocation.folder("/archive"), 0, 0, "", List.of(measured)), false,
                List.of(), null, NodeHistories.NONE, List.of(), KeptLogs.NONE, List.of(), false, false);
    }

    private static ArchiveSummary summary(Map<Integer, NodeStatus> reports) {
        return ArchiveSummary.of(new ClusterStatus(new DirectoryView(0, 0, ONE_SHARD), reports, Map.of()));
    }

    @Test
    void aMajorityThatCannotCommitMayBeWaitingForTheArchive() {
        ClusterStatus status = new ClusterStatus(new DirectoryView(0, 0, ONE_SHARD),
                Map.of(1, member(1, 0, 1), 3, member(3, 0, 1)), Map.of(2, "refused"));
        assertTrue(status.findings().stream().anyMatch(
                finding -> finding.what().contains("a majority is up") && finding.advice().contains("archive status")));
    }

    /** The new leader may have acknowledged events, and has yet to measure them. */
    @Test
    void aDeposedLeaderDoesNotSpeakForItsShard() {
        assertTrue(summary(Map.of(1, leader(1, 1, NO_LAG))).isWhole());
        assertFalse(summary(Map.of(1, leader(1, 1, NO_LAG), 2, leader(2, 2))).isWhole());
    }
}
