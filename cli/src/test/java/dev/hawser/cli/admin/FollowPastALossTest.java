package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FollowPastALossTest {
    @Test
    void aRunningReaderThatAcceptsLossesGoesOn(@TempDir Path dir) throws Exception {
        ExecutorService threads = Executors.newCachedThreadPool();
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            cluster.ok("tenant create acme");
            cluster.await("node 3 has stored the tenant", () -> cluster.running(3).engine().failureDetector()
                    .hasSyncedDirectory(3, cluster.running(1).engine().directory().version()));
            cluster.stop(3);
            List<Future<OperatedCluster.Ran>> readers = Stream.of("--position p", "--group g").map(kept -> threads
                    .submit(() -> cluster.run("read acme --follow --accept-loss --raw --limit 2 " + kept))).toList();
            append(cluster, "1");
            cluster.await("both have saved", () -> cluster.run("position list acme").out().lines()
                    .filter(line -> line.startsWith("0\t")).count() == 2);

            cluster.stop(1, 2);
            cluster.emptyDisk(1);
            cluster.emptyDisk(2);
            cluster.start(1, 2, 3);
            cluster.awaitSaying("node vouch --accept-loss 1 2");
            cluster.ok("node vouch --accept-loss 1 2");
            append(cluster, "2");
            for (Future<OperatedCluster.Ran> reader : readers) {
                OperatedCluster.Ran ran = reader.get(2, TimeUnit.MINUTES);
                assertEquals(List.of(0, "12"), List.of(ran.exit(), ran.out()), ran.err());
                assertTrue(ran.err().contains("going on from the cut"), ran.err());
            }
        } finally {
            threads.shutdownNow();
        }
    }

    private static void append(OperatedCluster cluster, String data) throws Exception {
        cluster.await("it appends", () -> cluster
                .run(cluster.profile, data.getBytes(StandardCharsets.UTF_8), "append acme s --id e" + data)
                .exit() == 0);
    }
}
