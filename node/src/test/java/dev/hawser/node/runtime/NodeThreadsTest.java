package dev.hawser.node.runtime;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class NodeThreadsTest {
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
