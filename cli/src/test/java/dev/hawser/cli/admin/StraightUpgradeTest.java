package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.directory.Build;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** This build runs beside an earlier one only from level 3. */
class StraightUpgradeTest {
    @TempDir
    Path dir;

    @Test
    void aRollFromLevelTwoIsRefusedAndAFullStopWorks() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of(), knowing(Build.SECOND_LEVEL))) {
            cluster.stop(3);
            cluster.start(3);
            for (int peer : new int[]{1, 2}) {
                awaitAlarm(cluster, 3, "node " + peer + " is refused: it runs an earlier release below level 3");
                awaitAlarm(cluster, peer, "node 3 refuses this node: rolling_needs_level_three");
            }
            cluster.ok("tenant create acme");

            cluster.stop(1, 2, 3);
            cluster.start(1, 2, 3);
            cluster.awaitAtRest();
            assertEquals(Build.CURRENT.newestLevel(), cluster.ok("cluster upgrade --json").json().get("level").asInt());
        }
    }

    /** Its copy of the directory begins at the first level. */
    @Test
    void anEmptiedNodeRefusesNobodyAtLevelThree() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of(), knowing(Build.THIRD_LEVEL))) {
            cluster.stop(3);
            cluster.emptyDisk(3);
            cluster.start(3);
            cluster.await("it has caught up",
                    () -> cluster.running(3).engine().directory().level() == Build.THIRD_LEVEL);
            cluster.awaitAtRest();
            assertEquals(List.of(),
                    cluster.running(3).alarms().recent().stream().filter(alarm -> alarm.contains("refused")).toList());
        }
    }

    private static Build knowing(int level) {
        return new Build("before", level, Build.CURRENT.kindLevels());
    }

    private static void awaitAlarm(OperatedCluster cluster, int node, String text) throws Exception {
        cluster.await(text,
                () -> cluster.running(node).alarms().recent().stream().anyMatch(each -> each.contains(text)));
    }
}
