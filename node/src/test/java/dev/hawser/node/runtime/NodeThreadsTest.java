package dev.hawser.node.runtime;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.pools.Payer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class NodeThreadsTest {
    @Test
    void aPayersLookupsLeaveThreadsForItsNeighbours() throws Exception {
        CompletableFuture<Void> disk = new CompletableFuture<>();
        try (NodeThreads threads = NodeThreads.shared(1)) {
            try {
                for (int i = 0; i < 100; i++) {
                    threads.lookups(Payer.tenant("hog")).execute(disk::join);
                }
                assertTrue(CompletableFuture.supplyAsync(() -> true, threads.lookups(Payer.tenant("neighbour"))).get(1,
                        TimeUnit.MINUTES));
            } finally {
                disk.complete(null);
            }
        }
    }

    @Test
    void aLoopThatEndsByItselfIsReported() throws Exception {
        try (NodeThreads threads = NodeThreads.shared(1)) {
            CompletableFuture<String> death = threads.death();
            assertFalse(death.isDone());
            var _ = threads.network().next().shutdownGracefully(0, 1, TimeUnit.SECONDS);
            assertNotNull(death.get(1, TimeUnit.MINUTES));
        }
    }
}
