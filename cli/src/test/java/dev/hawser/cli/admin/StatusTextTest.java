package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.NodeFitness;
import dev.hawser.cli.archive.ArchiveLine;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatusTextTest {
    @ParameterizedTest
    @ValueSource(ints = {5, 600})
    void rejectionsAreShownOnlyIfTheyNeedAttention(int nodes) {
        String routine = text(nodes, Map.of("stale_term", 3L, "unproven_term", 1L, "misrouted", 2L));
        assertFalse(routine.matches("(?is).*(rejected|_term|misrouted).*"), routine);

        String forged = text(nodes, Map.of("stale_term", 3L, "bad_signature", 1L));
        assertTrue(forged.contains(" bad_signature"), forged);
        assertFalse(forged.contains("stale_term"), forged);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 600})
    void aNodeThatOnlyFollowsIsShownWithItsReason(int nodes) {
        String text = text(nodes, Map.of());
        assertTrue(text.matches("(?s).*\n3 [^\n]* follows_only +7% .*\nNode 3: its disk is full\\..*"), text);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 600})
    void nodesThatAwaitTheirUpgradeAreNamed(int nodes) {
        String text = text(nodes, Map.of(), 2);
        assertTrue(text.contains("Still on a release from before level 2: nodes 3-" + nodes + "."), text);
        assertFalse(text(nodes, Map.of(), 0).contains("Still on"));
        assertFalse(text(nodes, Map.of(), nodes).contains("Still on"));
    }

    private static String text(int nodes, Map<String, Long> rejected) {
        return text(nodes, rejected, 0);
    }

    private static String text(int nodes, Map<String, Long> rejected, int upgraded) {
        List<StatusReport.NodeRow> rows = IntStream.rangeClosed(1, nodes).mapToObj(id -> new StatusReport.NodeRow(id,
                "a", "up", 1, rejected, Map.of(), "n:1", 1, 0, 1L, List.of(), null, "dev", id <= upgraded ? 2 : 1,
                id == 3
                        ? new NodeFitness("follows_only", "its disk is full", 7, 0)
                        : new NodeFitness("preferred", "", 60, 0)))
                .toList();
        StatusReport.ShardRow shard = new StatusReport.ShardRow(0, 1, 1, List.of(1), true, 1, null);
        return String.join("\n", StatusText.lines(
                new StatusReport("0123456789abcdef", "healthy", List.of(), 1, 0, 0, 0, rows, shard, List.of(shard), 1,
                        new StatusReport.Copying(0, null), new ArchiveLine(null, null, 0, 0, 0L, 0L, 0, 0, null, null),
                        List.of(), 0, 0),
                false, false));
    }
}
