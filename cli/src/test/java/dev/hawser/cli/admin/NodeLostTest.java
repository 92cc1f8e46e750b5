package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.AdminClient;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(ShortWaits.class)
class NodeLostTest {
    @TempDir
    Path dir;

    @Test
    void itIsAdvisedAfterEveryRestartUntilTheNodeIsBack() throws Exception {
        try (var cluster = new OperatedCluster(dir, 5, 2, Map.of()); var _ = new Traffic(cluster)) {
            cluster.refused("node lost 5", "node 5 is running");
            cluster.refused("node lost 6", "there is no node 6");
            assertEquals(2, cluster.run("node lost").exit());
            cluster.stop(1, 2, 3, 4, 5);
            cluster.start(1, 2, 3);
            cluster.awaitSaying("`hawser node lost 4 5`");
            cluster.refused("node lost 4", "Still down: the directory and shards 0-1.");
            assertEquals("Declared nodes 4-5 lost. Taking writes: the directory and shards 0-1.",
                    cluster.ok("node lost 4 5").out().strip());
            assertTrue(cluster.ok("audit").out().contains(cluster.actor() + ": declare nodes 4-5 lost"));

            cluster.stop(3);
            cluster.start(3);
            cluster.awaitSaying("`hawser node lost 4 5`");
            cluster.ok("node lost 4 5");
            cluster.await("the directory takes orders", () -> cluster.run("tenant create after").exit() == 0);
            cluster.emptyDisk(4);
            cluster.start(4, 5);
            cluster.awaitAtRest();
        }
    }

    @Test
    void aNodeThatAnswersLateIsToldToo() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            cluster.stop(1, 2, 3);
            cluster.start(1, 2);
            cluster.awaitSaying("`hawser node lost 3`");
            var tellings = new AtomicInteger();
            var reportsSince = new AtomicInteger();
            cluster.replace(1, AdminClient.LOST_DISKS, honest -> (credential, call) -> {
                tellings.incrementAndGet();
                return honest.call(credential, call);
            });
            cluster.replace(1, AdminClient.STATUS, honest -> (credential, call) -> {
                if (tellings.get() > 0) {
                    reportsSince.incrementAndGet();
                }
                return honest.call(credential, call);
            });
            // A survey asks a node at most twice, so node 2 misses a whole one after node 1 was told.
            cluster.replace(2, AdminClient.STATUS, honest -> (credential, call) -> reportsSince.get() > 2
                    ? honest.call(credential, call)
                    : Reply.Failure.of(ErrorCode.UNAVAILABLE, "not yet"));

            var ran = cluster.ok("node lost 3");
            assertEquals("Declared node 3 lost. Taking writes: the directory and shard 0.", ran.out().strip(),
                    ran::err);
            assertEquals(1, tellings.get());
        }
    }

    @Test
    void itIsNotAdvisedWhereTooFewCopiesAreLeft() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            cluster.stop(1, 2, 3);
            cluster.emptyDisk(2);
            cluster.start(1, 2);
            cluster.awaitSaying("data lost on node 2");
            assertFalse(cluster.ok("status").out().contains("node lost 3"));
            var ran = cluster.run("node lost 3 --json");
            assertEquals(1, ran.exit());
            assertEquals("[]", ran.json().get("serving").toString());
        }
    }
}
