package dev.hawser.cli.cluster;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.node.config.Bundle;
import dev.hawser.wire.WireWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class ReadinessTest {
    /** The founder's orders are emptied, so that the level never rises and the wait must show. */
    @Test
    void upWaitsForTheLevelThoughNotEveryNodeHoldsTheFoundersOrders() throws Exception {
        try (var scratch = new ScratchCluster("level", ClusterSpec.of(2, 1, Ports.freeBase(2)).withReplicas(1))) {
            List<Path> orders = scratch.cluster().nodes().stream()
                    .map(node -> new Bundle(node.config().resolveSibling("")).firstOrder()).toList();
            assertFalse(orders.stream().allMatch(Files::exists));
            for (Path file : orders.stream().filter(Files::exists).toList()) {
                Files.write(file, new WireWriter().list(List.<byte[]>of(), (order, to) -> to.bytes(order)).toBytes());
            }
            List<String> said = new ArrayList<>();
            scratch.cluster().start(scratch.cluster().ids(), _ -> {});
            scratch.cluster().up(said::add);
            assertTrue(said.stream().anyMatch(line -> line.contains("level")), said.toString());
        }
    }
}
