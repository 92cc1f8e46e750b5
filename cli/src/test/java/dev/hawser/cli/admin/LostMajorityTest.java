package dev.hawser.cli.admin;

import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

import static org.junit.jupiter.api.Assertions.assertTrue;

class LostMajorityTest {
    @TempDir
    Path dir;

    /** No copy is left of the directory's log, or of the move of either shard. The drained node has all the orders. */
    @Test
    void afterEveryMembersDiskIsLostOrdersStayInForceAndTheFoldersVerify() throws Exception {
        try (var cluster = new OperatedCluster(dir, 6, 1, Map.of())) {
            int drained = cluster.status().get("directory").get("members").get(0).asInt();
            cluster.ok("node drain " + drained);
            cluster.ok("tenant create kept");
            cluster.awaitAtRest();
            int[] lost = IntStream.rangeClosed(1, 6).filter(node -> node != drained).toArray();
            cluster.stop(lost);
            for (int node : lost) {
                cluster.emptyDisk(node);
            }
            cluster.start(lost);
            String accept = "node vouch --accept-loss "
                    + IntStream.of(lost).mapToObj(String::valueOf).collect(Collectors.joining(" "));
            cluster.awaitSaying(accept);
            cluster.ok(accept);
            cluster.awaitAtRest();
            cluster.ok("tenant create after");
            assertTrue(cluster.ok("tenant list").out().contains("kept"));

            cluster.stop(lost);
            for (int node : lost) {
                cluster.ok("verify --data " + cluster.bundle(node).resolve("data"));
            }
        }
    }
}
